# A restore accepted a renamed home region that its sample missed

- **Found by** a model testing the operator's commands.
- **How it showed:** an archive had 100 payments of a western bank among 10,000, and no record of the home regions. A restore with `west` renamed succeeded, and 70 of the 100 retries were paid again.
- **Cause:** IDs counted as unchecked only after a prune or a restore, although the check read 32 blocks.
- **Fix:** they count as unchecked whenever a block was not read. So that a small archive with an idle region needs no `--home-regions`, up to 1,024 blocks are then read in order.
- **Test:** `block_that_the_sample_misses_is_read_or_leaves_the_regions_unconfirmed`.

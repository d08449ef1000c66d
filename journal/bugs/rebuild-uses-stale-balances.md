# A rebuild of statements used stale balances

Closed by [trimming to a base snapshot](../base-snapshots.md).

- **Found by:** a model testing `175d9ba`, of which it was a regression.
- **How it shows:** the only statement replica lacks a range, and its reads fail for 2 s at a start. The rebuilt statements after that range have wrong balances, or the replica aborts.
- **Cause:** a segment with an unreadable footer is listed as ending at the next one's start. The rebuild took its balances for those of that position.
- **Fix:** the footer must reach the position whose balances are read.
- **Test:** only the finder's script; CI has none.

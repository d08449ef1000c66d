# The next page of a kept statement waited for a discarded position

- **Found by:** a model testing the restore fixes.
- **Symptom:** after a restore that kept a statement's whole range, its next page timed out while the new order was shorter than the old one.
- **Cause:** pagers pass the head from before the first page as `min_position` of every page.
- **Fix:** a page that continues a statement waits only for the end of its range.
- **Test:** `statement_continues_after_a_restore_only_within_the_kept_positions`.
- **Listings of accounts** had the same wait. With `fetch_account_page_after_head`, a later page waits for at most the present head. The same test covers it.
- **Cost:** a later page of a listing is read twice if the replica is behind `min_position`.

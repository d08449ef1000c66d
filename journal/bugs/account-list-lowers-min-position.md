# After a restore, a list of accounts ignored its `min_position`

- **Found by** a model testing the clients, by reading.
- **How it showed:** in any epoch but 0, `fetch_account_page` with `from` above 0 answered at the head, although `min_position` was above that.
- **Cause:** [an earlier fix](statement-waits-for-discarded-head.md) took each such `min_position` for the head of a discarded order.
- **Fix:** `fetch_account_page` always waits. The pagers of the command line and Python call `fetch_account_page_after_head`, whose argument is known to be a head.
- **Test:** `statement_continues_after_a_restore_only_within_the_kept_positions`.

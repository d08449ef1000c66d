# Statement queries timed out while they waited, and were answered anyway

- **Found by** a model testing the ledger.
- **How it showed:** when 150 banks read their statements at once, all 150 failed after 30 s, although ten at a time succeeded. One bank that named a busy account 300 times blocked the statements of all others.
- **Cause:** one thread served 32 queries in order of arrival, and each had a timeout of 2 s from its start. The thread also built the answers that had timed out, and the retries kept its queue full. The limit of a query
  counted blocks, so a record of 8 MiB counted as 16 KiB, or as nothing if it was still in memory. Throttled balance queries and account lists had no timeout on the replica, but their clients gave up after 2.5 s of silence.
- **Fix:** queries wait in a bounded queue, and clients take turns. Progress restarts the replica's timeout, and receipts restart the client's. Work stops when its session closes. The limit counts the bytes that are read and decoded.
  [The design](../statement-scheduling.md) has the options and the costs.
- **Tests:** those of `page_queue.rs` and `query_costs.rs` in `lanecast-statements`, `deferred_query_waits_while_it_makes_progress_and_is_abandoned_with_its_session` and `throttled_query_causes_receipts_and_one_that_waits_for_a_position_does_not`.

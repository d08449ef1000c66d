# A stopped replica without statements stopped trimming

Closed by [trimming to a base snapshot](../base-snapshots.md).

- **Found by** a model testing the [trim limit for statements](trim-loses-unstored-statements.md), of which it was a regression.
- **Symptom.** With `history = "discard"`, all statement replicas lacked an old, trimmed range that `statements/missing` did not list yet, and another replica was down. No lane trimmed until it started.
- **Cause.** The gap stays pending while any replica is silent, and every pending gap held the logs.
- **Fix.** The index reports the end of its pending gaps. Two kinds stay pending, but hold nothing:
  - A gap that ends at or before a cursor that the lanes have trimmed. The cursor file keeps the last such cursor, so that a restart finds this out again.
  - A gap that waits only for silent replicas without `statements = true`, unless a peer has a newer cluster file, which may give them that key.
- **Rejected.** Taking the oldest cursor for the start of the logs: a replica that has just fetched a snapshot has no older one, while a stopped statement replica needs the logs before it.
  The first rule alone: if the key is set under load, the logs still have the gap's end.
- **Tests.** `reproductions/operations/stopped_replica_blocks_trimming.py`, `pending_end_omits_a_gap_that_waits_only_for_a_silent_unlisted_peer`, and `index_retention` among the scenarios of `replica-core`.
- **Limit.** A stopped replica with statements still holds the logs while they may have the end of such a gap. It may have the gap's start, and need the logs for the rest.
  `stopped_statement_replica_does_not_block_trimming_for_a_pending_gap` is an expected failure.

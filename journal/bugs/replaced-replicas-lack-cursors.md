# Replacing the replicas' disks made retained history unreadable

- **Found by** a model testing the clients.
- **Symptom.** With `history = "discard"`, after each replica had been emptied in turn, `export` reported payments within `log_retention_s` as discarded.
- **Cause.** A trimmed log can be entered only at a cursor, and a replica had none before the snapshot that it had fetched.
- **Fix.** After a peer's snapshot and after each start, a replica asks its peers for their cursors until 6 or all have replied. It takes those of its epoch within the parts that it has skipped, and stores them at once.
- **Tests.** `retained_history_is_readable_after_each_replica_was_emptied_in_turn` and `peers_cursors_fill_only_the_skipped_parts`.
- **Cost.** Up to 6 replies of 256 cursors per start, and 5 small requests per second while a needed peer is silent.
- **Limit.** Readiness does not wait for the copy, which takes one round trip per peer.

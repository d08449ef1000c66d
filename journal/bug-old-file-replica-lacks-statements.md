# An emptied replica with an old cluster file was ready without statements (partly open)

- **Found by** a model testing the fix of [the readiness of statements](bug-ready-replica-lacks-statements.md).
- **Symptom.** With `history = "discard"`, a replica started empty with a file from before its peer got `statements = true`. It was ready, and emptying the peer deleted the only copy.
- **Cause.** The backfill asked only the peers that have that key in the node's own file.
- **Fix.** If those and the order do not reduce a gap, it asks the other replicas. One without statements replies empty.
- **Test.** `statements_are_copied_from_a_peer_that_lacks_the_key_in_an_old_cluster_file`.
- **Cost.** Each silent replica without the key adds 3 s to an attempt that fails.
- **Open.** The replica is still ready if that peer is silent, or absent from the old file: `gap_is_pending_while_an_unlisted_statement_peer_is_silent` is an expected failure.
  Waiting for every silent replica would extend [the wait for a dead peer](bug-restart-waits-for-dead-statement-peer.md) to replicas that never had statements.
  Not tried: keeping a gap pending while a peer reports a later revision.

# An emptied replica with an old cluster file was ready without statements

- **Found by** a model testing the fix of [the readiness of statements](ready-replica-lacks-statements.md).
- **Symptom.** With `history = "discard"`, a replica started empty with a file from before its peer got `statements = true`. It was ready, and emptying the peer deleted the only copy.
- **Cause.** The backfill asked only the peers that have that key in the node's own file.
- **Fix.** If those and the order do not reduce a gap, it asks the other replicas. One without statements replies empty.
- **Test.** `statements_are_copied_from_a_peer_that_lacks_the_key_in_an_old_cluster_file`.
- **Cost.** Each silent replica without the key adds 3 s to an attempt that fails.
- **Second fix.** The replica was still ready if that peer was silent, or absent from the old file. Now every silent replica keeps a gap pending, whatever its key. Each request also lists the
  revision and the replicas of its sender's file, and a peer whose later file has a further replica sends no empty reply.
- **Tests.** `gap_is_pending_while_an_unlisted_statement_peer_is_silent` and `replica_whose_older_cluster_file_lacks_a_replica_gets_no_empty_reply`.
- **Cost.** A new gap that no running replica can fill also waits for a dead replica that never had statements. The request between replicas has changed.
- **Limit.** A replica that is in the file of no other replica stays unknown: they refuse its connections. `lanecast node wait` reports that state.

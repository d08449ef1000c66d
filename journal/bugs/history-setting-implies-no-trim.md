# Replicas inferred from the `history` setting that nothing was discarded

- **Found by** a model testing the operator's procedures.
- **Symptom.** A cluster that had trimmed changed to `history = "keep"`, or from `"discard"` to `"archive"`.
  - After the replicas' disks were replaced in turn, `export` reported all payments since the change as discarded.
  - A replica with a lost block of results offered no snapshot, so an emptied peer stayed at position 0.
- **Cause.** The copy of the peers' cursors ran only under `"discard"`, and the other settings withheld such a snapshot in favour of a replay from position 0. Both assumed that the start of the order was readable.
- **Fix.** Cursors are copied under every setting. A replica that lacks results offers its snapshots once its scan from position 0 has found that neither the lanes nor an archive have the start.
  A state machine without `create_initial_state` now runs that scan too, up to its first batch.
- **Unchanged.** Two rules still take a configured archive as usable: an empty replica does not withdraw from a tie, and after a restore, a trimmed snapshot without a recorded epoch is rejected without waiting for a peer.
  They matter only while a cluster that has discarded history names an archive, which it cannot start and reports as a failure. Neither case was run.
- **Cost.** Up to six replies of 256 cursors after each start or snapshot transfer.
- **Tests.** `history_since_the_change_is_readable_after_each_replica_was_emptied_in_turn`, `emptied_replicas_get_the_state_from_a_peer_that_has_lost_a_result_block`.

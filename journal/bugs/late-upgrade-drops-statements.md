# A replica that started late after an upgrade deleted its statements

- **Found by** a model testing the replica fixes, on a once restored cluster of version 0.2.0 with `history = "discard"`.
- **Cause.** Missing `standing` and `confirmed` files counted as epoch 0. The lanes had trimmed the snapshots' cursors, so the [epoch check](restored-replica-serves-discarded-order.md)
  rejected valid snapshots, and the statements went with them. An outvoted replica also stored epoch 0, and then reported its frontiers in term 0.
- **Fix.** A trim alone rejects only a snapshot that is recorded to be of an earlier epoch. Without those files, an accepted snapshot is confirmed in the present epoch. An outvoted replica keeps its epoch.
- **Tests.** `trimmed_snapshot_is_rejected_only_if_it_is_recorded_to_precede_a_restore`, `earlier_restore_removes_no_statements_that_lack_a_confirmation_file` and
  `outvoted_replica_of_a_restored_cluster_keeps_the_terms_of_its_frontiers`.
- **Cost.** A directory without `standing` from after a restored backup then [kept its discarded history](late-upgrade-keeps-discarded-history.md).

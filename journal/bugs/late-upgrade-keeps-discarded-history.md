# A replica that started late after an upgrade kept a discarded history

- **Found by** the model that fixed [the opposite bug](late-upgrade-drops-statements.md), by reading. It takes a replica directory of 0.2.0 that is newer than a restored backup, and first
  starts after a trim.
- **Symptom.** On real processes, with a restore by 0.2.0 and `history = "discard"`, 30 of a statement's 38 rows were of the discarded order. With the fix none is, and a valid directory keeps its statements.
- **Cause.** The directory records no epoch, and the lanes can no longer check its cursor. After 5 s the replica accepted the snapshot, and kept its results and statements for good.
- **Fix.** The replica asks its peers for the commit time of the snapshot's last position, which every result log keeps for good. A restore assigns each lost position to a later round, so the
  times are equal only in the same order. The replica serves nothing until a peer of the present epoch has answered. After a rejection it keeps the statements below the first lost
  position, and quarantines the others.
- **Tests.** `trimmed_snapshot_of_an_unknown_epoch_is_used_only_if_a_peer_has_its_commit_time` and
  `statements_without_a_confirmation_file_outlive_their_snapshot_below_the_first_lost_position`.
- **Rejected.** Comparing samples. Version 0.2.0 stored none, so a valid directory that was stopped before its peers would lose its statements.
- **Cost.** Such a replica waits for a peer, which it needs for a snapshot anyway. With an archive it waits for 5 s, and then rejects the snapshot.
- **Second fix.** The times were equal in both orders if the commit time stood still across the restore, because most clocks had been ahead. The snapshot is now rejected if its time is that of a restore's
  last kept position, or within 10 s of it while that is later than the restore itself (`discarded_snapshot_is_rejected_if_the_commit_time_stood_still_across_the_restore`; not run on processes).
  A valid snapshot of such a time is rejected too, and its statements from the first lost position on are quarantined.
- **Version 0.1.0** needs no rule. Its entries have no time, and it had no restores, so a peer without a time at that position has not assigned it again
  (`snapshot_without_commit_times_is_used_only_if_a_peer_has_none_at_its_position`).
- **Third fix.** Equal times still passed if both orders reached one position in the same millisecond, so they prove nothing, and the rules of the second fix are removed. A different time still
  rejects at once. After an equal one, the replica asks that peer for the hashes of its earlier snapshots, and is accepted only if some peer has its own
  (`discarded_snapshot_with_the_peers_commit_time_is_rejected`).
- **Its cost** is that of the rejected option. Peers have the hashes from their last snapshot before the upgrade on. An older valid directory is rejected too, and copies its statements after the first
  lost position from a peer. If no peer has them, they stay [quarantined until an operator renames them](equal-snapshot-drops-statements.md). No rule can avoid both errors: such a peer holds
  only times and rejections of those positions, which can be equal in two orders.

# A diverged replica kept its wrong history after a peer's snapshot

- **Found by** a model testing the replica fixes, with a transient bit flip in a replica's memory.
- **Symptom.** The replica stored a snapshot, crashed before it was outvoted, and returned after a trim. It restored a peer's snapshot and then had the peers' hashes. Its statement closed
  with 0 instead of 1000, and 790 of 1,000 retries got a wrong result, for good.
- **Cause.** History below the replica's own snapshot was trusted although no peer had confirmed it. The hashes after a peer's snapshot say nothing about that history.
- **Fix.** `replica/standing` keeps the position that a peer has confirmed. Every peer's snapshot drops the result blocks, the statements and the own snapshots beyond it, and the backfills
  refill them. The statements are gone before the snapshot is committed. Two cases keep more, because the history may exist nowhere else:
  - The snapshot descends from this replica's own, at a position that the offer names.
  - Data of version 0.2.0 has no confirmation, so its snapshot counts as confirmed.
- **Tests.** `peers_snapshot_drops_the_history_that_no_peer_has_confirmed_and_only_that` and `snapshot_that_continues_a_replicas_own_state_drops_none_of_its_earlier_history` in `replica-core`;
  `statements_without_a_confirmation_file_survive_a_peers_snapshot`.
- **Rejected.** Dropping all result blocks, which needs no file. Every catch-up would then copy the whole result log, and lose each block that the peers lack.
- **Cost.** A new file, written about twice per snapshot. A restore waits for the indexer's queue. Correct history that no peer had confirmed [was lost](equal-snapshot-drops-statements.md).

# A correct replica deleted its statements for a peer's snapshot

Closed by [trimming to a base snapshot](../base-snapshots.md).

- **Found by** a model testing the replica fixes. With `history = "discard"`, the only statement replica applied payments while its peers were down, and returned after a trim.
- **Cause.** A peer's snapshot [drops unconfirmed history](diverged-history-survives-snapshot.md). The peers had computed the same states, but nobody asked them, and they kept their
  samples only for 256 s and in memory.
- **Fix.**
  - Each replica stores a sample per snapshot round in `replica/samples`, also while it replays. An offer has the samples near the requester's position. The history survives up to the
    last sample that the requester shares with a peer that has the snapshot's hashes.
  - Statements beyond that are renamed instead of deleted, and removed only once other segments cover them.
- **Tests.** `later_snapshot_drops_no_correct_history`, `peers_confirm_correct_history_after_their_own_restart`, `history_is_kept_through_the_last_snapshot_before_a_divergence`,
  `samples_of_a_peer_that_differs_from_the_snapshot_confirm_no_history` and `unconfirmed_statements_are_kept_on_disk_until_they_are_rebuilt`.
- **Rejected.** Samples in the manifest. Manifests must be equal on all donors, and are sent ten times a second during a catch-up.
- **Cost.** One more file of up to 1.2 MB is written with each snapshot. The protocol between nodes has changed.
- **Limit.** Statements that no sample confirms stay on disk, but are served only after an operator renames them. That affects those after the last shared snapshot round, and all
  unconfirmed ones if no peer has a sample of them. `correct_history_after_the_last_snapshot_round_is_kept` is the expected failure. No fix was tried: a restarted replica
  has no sample beyond its snapshot, so nothing tells correct statements from diverged ones.

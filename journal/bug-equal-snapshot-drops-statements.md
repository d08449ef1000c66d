# A correct replica deleted its statements for a snapshot with its own hashes

- **Found by** a model testing the replica fixes. With `history = "discard"`, the only statement replica applied payments while its peers were down, and returned after a trim.
- **Cause.** A peer's snapshot [drops unconfirmed history](bug-diverged-history-survives-snapshot.md), and did not itself count as a confirmation.
- **Fix.** One with the replica's own position and hashes does.
- **Test.** `snapshot_with_a_replicas_own_hashes_drops_none_of_its_history`.
- **Open.** A snapshot at a later position still drops it (`later_snapshot_drops_no_correct_history`). Asking the peers for their sample at the replica's position first was not tried.

# Two running replicas gave no results, because one was a copy of the other

- **Found by** models testing the core and the clients' record, in three ways.
- **Symptom.** Two of three replicas ran and reached each other, and served nothing until the third returned:
  1. A replica asked for a fresh snapshot, and the donor's other peer crashed within the next 0.2 s. The whole log was retained.
  2. A replica returned after a trim while the third was down. The donor had a confirmed base snapshot. Added replicas failed in the same way.
  3. After a restore from the archive, one replica replayed first. The others copied it, and waited for a sixth that never started.
- **Cause.** A replica that restores an unconfirmed snapshot cannot confirm its donor. The fetcher avoided that only when it chose, and only with an untrimmed log. With a trimmed
  one it chose by cost, which prefers the newest snapshot, and it used the archive only if no peer had any. A copy never looked for another way.
- **Fix.**
  - The fetcher first chooses among confirmed snapshots, and those of donors with a running peer. It drops a download that is unconfirmed after 1 s.
  - Without one, it replays the archive. It becomes a copy only if the log is trimmed and there is no archive, or that has failed for 5 s.
  - Each replica pins its newest confirmed snapshot. A restored snapshot with two votes counts as confirmed at once.
  - A copy probes the lanes for the log after the newest confirmed snapshot, its own or a peer's, or reads the archive from there. It then returns to its own confirmed snapshot.
    This also releases the copies that version 0.4.0 has made.
  - `node remove` no longer counts a replica that differs from the running, removed one as having its state. It still accepts a state that nothing confirms, since that is the remedy for lost replicas.
  - Readiness names a copy as such. It said "fetching a snapshot".
- **Options that were rejected.**
  - Never to become a copy. With `"discard"`, the copy may be the only second holder of the state, and in a cluster of two it serves at once.
  - To drop the copy first and then catch up as usual. If the donor's disk failed during that download, no state would remain. A peer's snapshot is therefore downloaded first.
  - To restart the process, which reuses the loading of snapshots. That interrupts a lane role in the same process, while another node is already down.
  - To have each replica take a snapshot when the verified position passes its own. Each such snapshot would raise the verified position again.
- **Tests.** The scenarios `copies`, and `copy_replays_the_log_once_a_source_has_it_and_confirms_only_a_correct_donor`. The scripted lanes of the replica's scenarios only
  pretend to trim, so they now also refuse a copy's probe. Random runs have a new last phase, in which two of at least three replicas must give results. Without the fix, 26 of the
  seeds 0 to 599 fail in it.
- **Limit.** With `"discard"` and `log_retention_s` below `snapshot_interval_s`, the lanes may trim up to a snapshot that only two replicas were asked for. If both then fail,
  no independent state exists for an emptied replica. A restart of the survivor then loses its state too. Seeds 1905 and 7616 showed that. [It is fixed now](results-wait-for-third-replica.md).
- **Cost.** One more snapshot on the disk while nothing confirms a replica, and the initial state's bytes in memory. A replica that is added beside a single one replays the archive,
  where it used to copy; results wait until it has caught up.

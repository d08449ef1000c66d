# `node remove` took the only snapshot within the retained log

- **Found by** a model testing the operator's procedures.
- **Symptom.** With `history = "discard"` and hourly snapshots, the operator took a snapshot of one of a region's two replicas, and later removed it. After a clean restart, the other stayed at position 0.
- **Cause.** The check accepted a replica whose state was current in memory. The lanes had trimmed up to the removed replica's snapshot.
- **Fix.** The command asks every replica that has caught up for a new snapshot, and refuses unless one stores it. That also covers failing snapshot writes, a damaged older file, and a removed replica that is down.
- **Not chosen.** Comparing `snapshots.latest` needs an answer from the removed replica. Asking only one replica would let the lanes trim beyond the snapshots of the others.
  Skipping the request under `"keep"` would assume that the lanes [have never trimmed](history-setting-implies-no-trim.md).
- **Cost.** One snapshot per remaining replica and attempt, and a wait of up to 120 s.
- **Test.** `replica_is_removed_only_once_another_has_stored_its_state`.

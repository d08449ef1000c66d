# A restored replica served the discarded order

- **Found by** the audit with seed 4. The copies had first been started without `lanecast restore`, and a surviving lane node fed them.
- **Symptom.** The replica restored a snapshot from after the backup, and gave its results, balances, statements and tails as those of the new epoch for 10 s. It then halted for good.
  If all replicas kept such directories, their stored frontiers also stopped the restored lanes from electing.
- **Cause.** A replica trusted its snapshot and its frontiers, whichever epoch they were from.
- **Fix.**
  - `replica/standing` names the last epoch that the state is known to be of. If the snapshot is at or above a later epoch's first position, the replica applies and serves nothing until each
    lane has committed a successor of its cursor. The probe is the one that checks the archive's head.
  - On a contradiction it renames the snapshot, and checks the previous one. The same happens if the logs end before the cursor, or start after it, while the order advances for 5 s.
    The statements are opened only after that.
  - Frontiers from before a restore are reported with term 0, so they still witness but bar no log.
- **Test.** `restored_replica_rejects_its_snapshot_from_after_the_backup`.
- **Rejected.** Deleting such snapshots in `lanecast restore`. That of an idle cluster is at the first lost position, and with `history = "discard"` may be the only state.
- **Cost.** The first start in an epoch, and the first after an upgrade of a cluster that was ever restored, can wait for every lane to commit.

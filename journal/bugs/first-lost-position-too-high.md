# A restore stated too high a first lost position

- **Found by** a model auditing the promises (cold backups), and by one testing the restore procedures (archives).
- **How it showed:** `export --from P --epoch E` exited with 0 although positions below `P` held other transactions. It took a cold backup from
  before a `lane recover`, or the archive that a cold restore had set aside.
- **Cause:** each procedure had its own rule. The cold restore counted only later generations, and the other two counted no earlier epoch.
- **Fix:** one rule, `ClusterConfig::find_first_lost_position`: the end of the surviving order, lowered to the first position of every epoch that only
  that order or only the cluster file has passed through. That also covers a cluster file from a backup, which lacks epochs.

  | Surviving order | How its epochs are known |
  |---|---|
  | A data directory | Its generation, and the file `epochs`, which a lane node writes once it votes under a leader with that cluster file |
  | An archive | The ID of its last segment that is not a fence, and that the cluster file lists. A fence is written behind any order. |

- **Tests:** `first_lost_position_is_below_each_restore_that_only_one_order_has`, `first_lost_position_depends_on_the_epochs_that_wrote_the_archive` and
  `cold_restore_states_the_position_of_a_forced_recovery_that_the_backup_precedes`.
- **Rejected:** counting every forced recovery needs no file, but would send banks back to a recovery of years ago.
- **Cost:** a new file in a lane node's directory. A backup or archive that an earlier release wrote after a forced recovery, or an archive that it wrote after a
  cold restore, does not show that. It gets that epoch's position, which is too low but safe.
- **Limit:** an epoch that neither the cluster file nor [any data directory](restore-ignores-stored-epochs.md) lists cannot lower the printed position. Readers that name it get an error.

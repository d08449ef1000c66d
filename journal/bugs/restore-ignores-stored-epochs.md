# A restore ignored the epochs that the replicas' directories record

- **Found by** a model testing the restore procedures.
- **How it showed:** a cold restore with the backup's cluster file printed position 103. An earlier `--to-position` had assigned the positions from 53 anew, as each replica's `adopted-cluster.toml` stated.
- **Cause:** `plan` knew only the epochs of the cluster file and of the lane nodes' inventories.
- **Fix:** both kinds of restore lower the position by the unlisted epochs of every directory on the machine. A replica elsewhere has no inventory, so `apply` refuses
  a directory that would have lowered it.
- **Rejected:** refusing every older cluster file, which is restored correctly whenever the inventories have its missing epochs.
- **Test:** `epoch_that_only_a_replica_knows_lowers_the_first_position_or_fails_apply`.
- **Limit:** if no directory records the epoch, only the banks' cluster files do.

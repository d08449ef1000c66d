# Results waited for a third replica in three further cases

They were the limits of [an earlier fix](copies-withhold-results.md). The simulator found the first, and models testing the backups the others.

## The lanes trimmed to a snapshot that a running replica lacked

- **Symptom.** With `"discard"` and a retention below the snapshot interval, a fresh snapshot of two replicas became the base. When both failed, the third could only be copied, and lost its state at a restart.
- **Fix.** While a peer that has reported within 3 s has nothing as late as the base, the trim cursor stays at the last periodic round.
- **Rejected.** Only periodic snapshots as bases: `lanecast snapshot` would no longer free space. Waiting for that peer's own base: a lagging one would hold the logs without a limit.
- **Cost.** At most one interval of log, which the disk size includes.
- **Tests.** `lanes_keep_the_log_after_the_periodic_snapshot_of_a_replica_that_lacks_a_fresh_one`. The last phase of random runs no longer accepts that wait. It is omitted if an earlier fault has caused the trim.
- **First attempt.** It counted only peers that had reported. In seed 3628 an added replica made its first snapshot the base before the third replica's first report. A peer now counts for the first 3 s too.
- **Limit.** A replica that reaches the lanes but no peer for over 3 s looks stopped, and a stopped one must not hold the logs. Without that exception, `lanecast snapshot` would free no space while any replica is down.

## A copy loaded no checkpoint

- **Cause.** A copy may be the last state, and it could not test a checkpoint before the restart that loads it.
- **Fix.** Once its trial replay finds the archive pruned, it reads the newest intact checkpoint's state, and repeats the trial from there. If that reaches a verified head, it restarts and loads as a lagging replica does.
  A failed load keeps the copy.
- **Cost.** It holds that state's bytes in memory once a minute until then, and reads them again for the load.
- **Test.** `copy_loads_a_checkpoint_to_confirm_its_donor_beside_a_pruned_archive`, on real processes.

## A replica that lacked results offered no snapshot beside an unusable archive

- **Cause.** It left its peers to the archive, which has all results, without looking at the archive's state.
- **Fix.** It offers its snapshots while its own view of the archive shows a failure. The peer gets the missing results later, as the donor does.
- **Test.** `replica_that_lacks_results_offers_its_snapshots_while_the_archive_is_unusable`.

# Replica directories of 0.2.0 from after a backup stopped the restored lanes

- **Found by** a model testing the restore procedures, by reading.
- **How it showed:** the lane nodes were restored, and the replicas kept their later directories, which lacked `replica/standing`. The lane nodes did not become ready within 60 s.
- **Cause:** a replica moves its frontiers to term 0 only if it has recorded an earlier epoch. Theirs kept their terms, and barred the restored logs from elections.
- **Fix:** `lanecast restore` moves the stored frontiers to term 0 before the directory joins the generation.
- **Test:** `later_replica_directories_without_an_epoch_bar_no_restored_log`.
- **Rejected:** term 0 at each start without a recorded epoch. An upgraded replica of the present epoch would then bar no log that has lost entries.

# A replica from before a cold restore wrote the restored cluster's archive

- **Found by** a model testing the restore procedures.
- **How it showed:** a region without power during a cold restore later booted with its old disks and file. Its replica appended 20 discarded
  transactions, the restored replicas continued behind them, and the archive never verified again.
- **Cause:** only a restore from the archive added a segment with a new `generation_id`. A cold restore and `lane recover` added none.
- **Fix:** both append a *fence*: a segment without blocks that repeats its predecessor's end, with the ID of the new epoch. That is the generation's
  ID, or for a forced recovery the epoch, so the cluster file needs no new key. A replica uses no head whose ID its file lacks. `lane recover` compares
  the archive with the log again behind the fence. Where the command cannot reach the archive, the first replica of the new epoch appends the fence.
- **Tests:** `cold_restore_fences_the_archive_of_a_stopped_cluster_and_gives_one_vote`, `recovery_fences_an_archive_that_no_replica_fences` and
  `fence_follows_a_concurrent_segment_and_excludes_earlier_epochs`.
- **Cost:** one segment per epoch. The encoding is unchanged, but `verify` of earlier releases rejects a fence, whose round does not rise.

# Tails failed on an archive that the lanes could not confirm

- **Found by:** models testing the archive fixes and the recovery procedures.
- **Symptoms:**
  - An archive was replaced with a backup that ends before the lanes' logs start. A tail of its positions timed out, and after a first fix got `HistoryUnavailable`. Version 0.2.0 gave the rows.
  - In a cold start, while a lane's only running member was behind the archive, intact history was reported as gone.
- **Cause:** tails read only below a verified head, and took every doubt about the head as final.
- **Fix:** a log that is too short makes tails wait. Once the lanes have trimmed what could confirm the head, tails read each block whose positions no restore since its segment's epoch has lost.
  They open the logs only at a verified end.
- **Tests:** `tail_of_an_archive_that_ends_before_the_logs_has_its_rows_and_then_a_position_that_works`, `tail_waits_while_the_only_running_member_is_behind_the_archive` and
  `unverified_block_is_used_only_if_no_later_restore_has_lost_its_positions`.
- **Cost:** the first such tail waits 5 s. Its rows rest on the cluster ID and the epoch, which do not tell apart two clusters that were started from copies of the same initial directories.

# A tail waited without end for an archive that the lanes cannot confirm

- **Found by:** a model testing the archive fixes.
- **Symptom:** an archive was replaced with a backup that ends before the lanes' logs start. A tail of its positions timed out without a cause.
- **Cause:** tails read only below a verified head, and the verifier's failure did not reach them. They also opened the lanes' logs at the end of
  an unverified head.
- **Fix:** the tail fails with `HistoryUnavailable`, the cause and a position that works. It opens the logs only at a verified end.
- **Test:** `tail_of_an_archive_that_ends_before_the_logs_fails_with_a_position_that_works`.
- **Cost:** tails still get no rows from such an archive, as nothing shows that it holds this order and not a discarded one. `lanecast verify` reads it.

# The archive fell behind at the peak rate

- **Found by** a model running [the fleet at full size](../full-size-run.md).
- **How it showed:** at 1.5 million tx/s the full replicas were 4 to 35 s behind, and only they wrote the archive and read it back. The manual promises about 2 s.
- **Cause:** one 4-core machine receives 250 to 275 MB/s, and the stream has 390.
- **Fix:** [apply-only replicas divide both jobs](../divided-archive.md).
- **Test:** `archive_and_trimming_keep_up_with_a_stream_that_no_full_replica_can_receive`, and on processes `archive_and_trimming_continue_without_full_replicas_and_the_first_writer`.

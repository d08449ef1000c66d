# Concurrent Python reads took a multiple of their timeout

**Found by** a model testing the clients and connectors.

**How it showed.** 40 reads with `timeout=1` ended in groups of four, the last after 10.4 s.

**Cause.** The wait for one of the four readers had no deadline.

**Fix.** One deadline covers the wait and the read. A lookup, which has a deadline per request, waits for at most one.

**Test.** `test_concurrent_reads_without_replicas_end_at_their_timeout`.

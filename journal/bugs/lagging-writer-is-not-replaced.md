# A writer that lagged was never replaced

**Found by** a model testing the restore procedures.

**How it showed.** With a slow link into the writer, a restore from the archive lost 11 to 18 s. Separately, a replica that had once lost a race waited twice as long at the next failover.

**Cause.** Any new segment restarted the failover timeout, however far behind it ended. The backoff ended only with a segment of the replica's own.

**Fix.** The timeout runs until the archive reaches what the replica had applied when it began. Writers send their applied round to all replicas once a second; one that is 1 s behind does not restart the timeout, and yields to its successor. Each new writer restarts and doubles the timeout everywhere, until the archive keeps up. The same run now loses 1.0 s.

**Test.** The scenarios `lagging_writer_is_replaced_as_soon_as_a_dead_one`, `writer_with_a_slow_link_to_the_store_is_replaced` and `lost_race_does_not_delay_a_later_failover`.

**Rejected.** A writer that resigns for its own lag leaves no writer when all replicas lag. Heartbeats from writers whose requests fail delayed the one replica that could reach the store.

**Cost.** A new message between replicas, and a connection from the writer to each. During a long backlog other replicas try to take over, ever more rarely, which wastes some uploads.

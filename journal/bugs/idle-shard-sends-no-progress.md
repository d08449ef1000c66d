# With shards, a subscription to an idle order got no line

**Found by** a model extending a test of stalled tails. An HTTP stream that merged two shards got neither `progress` nor an error for 60 s. By reading, the same held in any idle order, where a Java subscription would fail at its timeout.
No release had the bug.

**Cause.** `Tail::is_stalled` tested whether the time spent waiting was above zero. After each heartbeat, a shard's stream polls once more for buffered ones, and that cancelled poll added some microseconds.

**Fix.** The stream records what its last frame has said.

**Test.** `idle_shard_is_not_stalled`.

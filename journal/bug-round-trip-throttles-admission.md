# Round trips above `rtt_ms` throttled admission for good

**Found by** a model testing under stress. With real round trips 150 ms above `rtt_ms`, the cluster carried 11 to 13% of a load that it could carry in full.

**Cause.** The target latency of a gateway's window came from the cluster file. The window shrank to remove a delay that no queue caused.

**Fix.** The target includes the lowest measured excess over `rtt_ms`, from the clock probes that a gateway already sends to another region. The estimate rises only after
4 s without a backlog. A plain sliding minimum was rejected: under a lasting overload the window's own queue would raise its target, and that the queue.

**Test.** The scenario `admission::round_trips_above_the_configured_ones_do_not_limit_the_throughput`.

**What remains.** A round trip that rises under a load which then stays backlogged is adopted only once the load eases for 4 s, or the gateway restarts. Even then, in the simulator, a rise of 200 ms
at run time added over 300 ms of latency in two regions and still throttled them; a restart of the nodes removed that. The test is
`admission::round_trips_that_rise_under_load_do_not_limit_the_throughput`, which is expected to fail.

**Cost.** If only the link to the farthest region is slower than configured, an overload queues for that much longer.

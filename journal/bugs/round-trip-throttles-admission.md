# Round trips above `rtt_ms` throttled admission for good

**Found by** a model testing under stress. With real round trips 150 ms above `rtt_ms`, the cluster carried 11 to 13% of a load that it could carry in full.

**Cause.** The target latency of a gateway's window came from the cluster file. The window shrank to remove a delay that no queue caused.

**Fix.** The target includes the lowest measured excess over `rtt_ms`, from the clock probes that a gateway already sends to another region. The estimate rises after 2 s of
higher samples. A plain sliding minimum was rejected: on a full link the window's own queue would raise its target, and that the queue. So within one backlog it rises again
only if the throughput has changed by 15%. The target also includes the way to leaders in other regions.

**Failed attempts.**

| Rule | Result |
|---|---|
| Rise only after 4 s without a backlog | A rise under load causes a backlog, and was never adopted |
| Rise again only once the window has halved | A probe that spanned the change gave half of the rise, and the window then grew |
| No allowance for distant leaders | The rise degrades all nodes for a moment, which moves the leaders out of their regions and adds a second delay |

**Tests.** The scenarios `admission::round_trips_above_the_configured_ones_do_not_limit_the_throughput` and `admission::round_trips_that_rise_under_load_do_not_limit_the_throughput`.

**Cost.** An overload that fills a link between regions queues up to twice as long. If only the link to the farthest region is slower than configured, an overload queues for that much longer.
After a rise at run time, the leaders did not return to their regions within the 12 s of that scenario, which added about 140 ms of latency.

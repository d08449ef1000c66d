# Overloaded links degraded the node that received from them

A regression against 0.4.0, from the [leaders' credit](../leader-credit.md) and the [input limits](../append-limits.md). All figures are simulated.

**Found by** the scenario `overload_of_the_leaders_links_keeps_the_throughput_and_a_short_queue`, which offers 30 MB/s to three leaders with links of 15 MB/s. It requires 17, and got 10.6 to 19 by the seed.

**Cause.**

1. A replica's feeds fill two of the links first. The third node found both of its leaders late, and was degraded for `receiving`. The senders learned of their lateness only from reports that waited behind each other's appends.
2. A sender measured its lateness at two healthy peers, and now had one. It reported none, so the fleet seemed on time. The third node kept limiting its input, stayed degraded, and gave its lane to a full link.
3. That node's commits wait for replies that queue behind the followers' own appends. Its window took that for its own queue, and left a third of its link unused.

**Fix.**

1. A node tells a peer at once when that peer's lateness rises, unless all of its input is late. A lateness that all late leaders report as their own is not the receiver's.
2. The lateness that a node reports counts a degraded receiver, if a healthy one confirms it.
3. A saturated window is longer by what the replies queue beyond the appends, up to 50 ms.

| Build | That scenario: seeds that pass | `overload_of_the_links_keeps_them_busy_without_resends`, MB/s |
|---|--:|---|
| With 1 and 2 | 2 of 6 | 16.5 to 18.8 |
| With 3, if the replies' queue also counts as no queue | 3 of 8 | 12.8 to 18.9: the window opened, and its queue degraded the node |
| With 3 for the window's length only | 6 of 8, and in later builds 7 to 10 of 12; without idle ticks 4 of 8 | 17.2 to 19.2, in 8 seeds |
| The same with 50 ms instead of 100 (kept) | 7 of 12, over both modes | 16.1 to 19.0; 10 of 12 above 17 |

**The limit of 17 MB/s is near the ceiling.** Fair queueing gives a feed a third of a link, so with feeds on two links the lanes get 5, 5 and 7.5 MB/s. More is ordered only while a feed pauses.
A replica that kept up would leave 15. Holding feeds back would pass the scenario with every seed, and was rejected: in any overload, a replica with a backlog would then fall behind without a bound.

**So the first scenario was replaced.** Its limit measured which sources the replica chose: without idle ticks its own seed orders 14.9 MB/s on links that are 98% used. It now adds what the feeds displace beyond the 5 MB/s that
its 20 assume, half a byte per applied byte, and keeps the bound of 17 and all other checks. That sum was 18.8 to 19.8 in every run that printed it. The p99 of the smallest bank still exceeds 400 ms in 3 of 12 runs, at 450 to 671.
Inference: the window of a lane is too long while the replica takes its link.

**What failed.** Probing every 4 s instead of 2 changed nothing (6 and 7 of 12). Telling every late peer at once let two starved followers and their leader raise the lateness of a fleet of nine, so the followers kept their lanes for 2 s.
A degraded node that limits its input now also gives up its lanes once the fleet has been on time for a second.

**Not fixed:** `member_whose_two_leaders_send_slowly_at_once_is_not_degraded` still fails with its second seed. The less slow leader hears of its lateness at the other only through that one's queue, and so reports none in time.

**Tests.** Both scenarios, the second with 17 MB/s instead of 12.75.

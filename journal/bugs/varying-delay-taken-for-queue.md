# A varying delay starved a follower and throttled lanes

Two regressions against 0.4.0, from the [input limits](../append-limits.md) and the [leaders' credit](../leader-credit.md).

**Found by** a model testing the speed changes on processes. A link's delay was 250 ms higher for 0.7 s of every 1.4 s, without a bandwidth limit or loss.

| Link | On processes | 0.4.0 |
|---|---|---|
| Into one of three lane nodes, at 8 MB/s | Its backlog reached 216 to 324 MiB in three of four runs, and another member's crash stopped the order for 1.9 to 3.3 s | No backlog; 0.1 and 0.4 s |
| From east to west, with the third node down | The west bank got 100 to 500 of 1,000 tx/s, at a latency of 15 to 19 s that kept growing | 1,000; 0.8 s |

**Cause.** Both controllers took the least delay for the path, and the rest for their own queue. Each then took the rate that it had just limited for the capacity, so the rate fell with every round trip.
Both had a rule for a longer path, which the next low delay undid. In the simulator nearly any pattern did that, down to an amplitude of 120 ms, and so did a constant delay beside a required lane.

**Fix.** A bottleneck with a queue delivers at its capacity, however little is sent. If the delay persists while the delivered rate stays below 0.64 (for a window, 0.72) of one that was just delivered, it is no queue.
`PathJitter` then tolerates its recent peak, in both controllers, and the rate is restored. A saturated window also keeps its rate while there is no queue.

## Results

Simulated, one seed, 16 s of each pattern. Milliseconds. "Follower" is its backlog: the highest, and the highest after 10 s. "Absent member" is the p99 latency.
The figures after are from intermediate builds: the follower's from before the last nine rows of the next table, and the others from before its last five.

| Delay | Follower, before | After | Absent member, before | After |
|---|--:|--:|--:|--:|
| 250 for 700 of 1,400 | 15,264; 15,264 | 904; 272 | 11,036 | 674 |
| 250 for 300 of 600 | 15,152; 15,152 | 744; 272 | 12,217 | 1,317 |
| 250 for 1,000 of 1,200 | 15,368; 15,368 | 848; 272 | 13,641 | 1,770 |
| 250 for 3,000 of 6,000 | 3,520; 2,392 | 920; 920 | 2,141 | 1,301 |
| 120 for 700 of 1,400 | 15,176; 15,176 | 760; 144 | 8,398 | 423 |
| 500 for 900 of 1,800 | 15,112; 15,112 | 1,384; 520 | 12,435 | 1,172 |
| Random up to 300, every 100 | 15,216; 15,216 | 1,096; 312 | 14,244 | 808 |
| Random up to 500, every 250 | 15,152; 15,152 | 816; 512 | 12,318 | 1,126 |
| Ramps to 300, of 1,000 each | 15,256; 15,256 | 1,216; 368 | 13,485 | 1,328 |
| Ramps to 400, of 3,000 each | 9,904; 9,904 | 2,088; 888 | 3,622 | **3,101** |
| A constant 250 | 3,752; 272 | 840; 272 | 1,387 | 1,248 |

## What failed

Most of the work was to keep a real queue from passing for jitter, since a tolerated queue fills, and the next verdict raises the tolerance again.

| Attempt | Result | Change |
|---|---|---|
| Only rates with an excess delay are proven | The window settled at 0.8 of the demand, and no verdict came | Every rate of the episode counts |
| A new peak of the delay resets the proven rate | A ramp took the rate to its floor without a verdict | The rate is scaled by the rise |
| That peak decays in 4 s | Random delays eroded the proven rate as fast as the real one fell | 20 s |
| The budget resumes at twice the current rate | A backlog of 2.7 s after two verdicts on one ramp | The episode's highest rate |
| A verdict opens the window, and adds to its open duration | Gaps of 7 s behind saturated links | The tolerance replaces that duration, and ends at 0.8 s |
| The follower counts only appends, with a share of 0.65 | Forwards took a starved node's tunnel, which passed for jitter: a p99 of 1.1 s and more instead of 0.2 | Forwards count, and the share is 0.5 |
| Each lane judges its own rate | A lane's share of a saturated link varies by more than a third | The sum over a leader's lanes with the same followers |
| A verdict beside a feed's backlog or a new lane | 29 verdicts in one run of `restart_of_the_only_follower_behind_a_saturated_link_causes_no_long_gap`, which failed 9 of 12 seeds | Either ends the episode: 4 verdicts, and 5 of 12 against 7 of 16 before |
| Any delay of a commit can be jitter | Saturated disks and CPUs commit in bursts: a p99 of 610 ms instead of 320, and 0.78 of the capacity instead of 0.94 | The connections must have a third of it |
| A fixed share, for 80 ms | With 0.5, a follower with required lanes found no jitter of 120 ms. With 0.65, a tunnel's noise passed for it, and one starved seed of three collapsed. | A CUSUM |
| 0.72 for followers too | A p99 of 537 ms instead of 216 in one starved seed of four | 0.64 |
| The sum includes open lanes | A lane that had recovered hid the collapse of another: a p99 of 4.5 to 7.6 s with random delays | Only saturated lanes count: 2.9 to 3.9 |
| The same in a fleet whose tunnels are all full | 7 verdicts of up to 0.8 s in 8 s, and a follower fell 2 s behind | A late fleet also needs a burst of commits, at ten times the rate: 0 and 4 verdicts in two seeds |

## What remains

- The first verdict takes 1 to 4 s, and a lane pays for it with that latency. With the delays of `random_delay_beside_an_absent_member_throttles_no_lane`, an expected failure, the p99 of the first 10 s is 2.9 to 4.0 s, and then under 2.
  The probes there measure the right base, which the next low delay replaces. Keeping it was not tried.
- `two_followers_keep_up_with_a_random_input_delay` passed with four seeds, and fails with its own since voters confirm entries before their backlog. A follower lacks 2.2 s of a lane 6 s after its limits have ended.
  Inference: the new window of a backlog takes the same delay for a queue. No fix was tried.
- With such a delay on **all** links in both directions, a commit takes up to 1 s. In an intermediate build the p99 was 0.6 to 4.4 s, against 1.1 to 15 before, and still 16 s with random delays of up to 500 ms.
- A real queue can still pass for jitter, as in that last row, and is then up to 0.8 s long for some seconds. A time stamp on the heartbeats would tell them apart on a link with fair queues.

**Tests.** The others of `crates/simulator/tests/scenarios/varying_delay.rs`.

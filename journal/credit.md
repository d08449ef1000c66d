# Admission by credit

## Problem

Admission was three controllers in series: the client's throttle, the submit window, and the gateway's window of 400 ms with a grace period
and a budget of refused bytes ([overload](overload.md), [fairness](fairness.md)). `simulator/tests/scenarios/admission.rs` reproduces the
failures in a CPU-limited cluster. Simulated figures are from one seed.

| Load, simulated | Three controllers | Credit, first controller (`a81ce74`) | Second controller |
|---|---|---|---|
| Ten times the capacity, no retries: share of the capacity per second | 0.41, 0.53, 0.75, 0.96 | 0.61, 0.95, 0.96, 0.94 | 0.60, 1.00, 0.98, 1.00 |
| The same with retries and dedicated gateways | 0.70, 0.81, 0.13, 0.95; 0.5% `unknown` | 0.76, 1.13, 1.03, 0.98 | 0.75, 1.11, 1.01, 1.01 |
| Three times the capacity for 30 s, one lane | | 0.93 | 0.97 |
| One node at a fifth of its load for 0.6 s: p99 of the next quarter seconds, ms | | 441, 326, 233, 133 | 431, 244, 102, 103 |

The first controller had 424 lines and 25 constants, with modes for congestion, probing, recovery and idleness. On 42 machines, a fault that began
as congestion once drained for 7 s ([fleet](fleet-isolation.md)). **That was not reproduced.** On another such fleet at 600,000 tx/s, both
controllers ended a pause of all lane nodes for 0.5 s within the next second. After a node's link was at 5 MB/s for 0.7 s, the p99 of two seconds was 350 and
406 ms with the first, and 410 and 168 with the second (one run each, with other changes between the builds).

## Design

The gateway keeps a queue per bank, and credit covers only what has not left that queue. The control loop therefore has no client round trip,
a shrinking window refuses nothing, and a client that ignores its credit fills its own queue. Credit as a limit on unanswered bytes, enforced by
refusals, was considered first: each decrease would race with frames in flight.

A step from 0 to 1.5 million tx/s must pass at once, and before the first answer it looks like a flood of a small cluster. The windows
therefore start large, and shrink only after a queue has been seen. The price is the first 200 ms of a flood.

A window in use is its peak rate times a target latency. The total window's target comes from the cluster file, so no base latency is
estimated and nothing probes for it. A fault lowers the rate but not yet its peak, so the window still carries the load when the fault ends.

Two designs without a latency signal were considered and not built. A fixed window that carries 1.5 million tx/s is seconds of queue in a small
cluster. Credit from the leader covers only the leader, and a round also waits for followers, disks, links and the ID index. Fair queueing at
the leader cannot isolate a flood, because one late entry delays every bank's round.

## What failed in the second controller

| Attempt | Result | Change |
|---|---|---|
| Only multiply the window by target / latency | It kept shrinking while the first burst drained, then overshot: 0.26 of the capacity, 3% `unknown` | Stay near rate × target |
| The mean rate instead of its peak | A late node shrank the window to its own low rate, and the backlog took 1.5 s instead of 0.5 | The peak, which decays in 2 s |
| Dominance from one interval | After a stall, a bank with 12% of the load was cut to 341 kB | Mean rates |
| Any dominant bank that fills its window is a flood | Real processes: a step to 40% of the capacity lost 25 to 80% of its calls. The simulated step never filled its window. | A flood starts only with a queue, and the unused window follows the cluster's load |
| Shrink only after two late intervals | 0.03% `unknown` and a second at 0.90 under tenfold overload, for no measured gain | Removed |
| A flood's target 4% above the usual latency | Simulated: the flood got 12% of the capacity, its floor | 5%. The others' p99 rose by up to 20% with 6% (simulated), and by 28% with 7% (real, busy machine). |
| Slow a flood by each interval's mean latency instead of its lowest | Simulated: the flood stayed at its floor even with 7%. Not run on processes. | Removed |
| An interval's lowest index delay, as it is | The others' p99 +17 to +21% | It counts twice: +4 to +7%, and 6,600 old IDs per second instead of 12,000 |

## What failed in the first

| Attempt | Result |
|---|---|
| Total window = peak throughput × (measured base + delay), as in BBR | The queue became the base, and latency reached 1.9 s; 8% `unknown` |
| Each session of a bank got the whole credit while its queue was empty | Six sessions sent six windows at once, and reading them starved the leader |
| No pacing | A window moved through the stages as one burst: 0.69 to 0.90 of the capacity |
| Pacing of 900 backlogged banks, real processes on 2 CPUs | Three frames per bank and round, and 25,000 tx/s; small windows now leave in one piece |
| Every leader change lifted the limit of the largest bank | The flood caused leader changes, and the others' p99 was 333 ms |
| A gateway was slow after 500 ms of late answers, weighted by attempts | A flood's start moved the flood to the next gateway, and back after 5 s |
| An old ID cost 4 KiB | The index queue degraded the lane node |
| All resends waited for the end of a stall | A call stayed on a gateway that alone was cut off |

## Real processes

`TMPDIR=/dev/shm cargo test --release -p lanecast --test cluster -- --ignored --nocapture capacity_benchmark::NAME`. Three lane nodes and three
replicas share two CPUs of an idle 32-core machine, six banks send postings of 4 kB, and the build has no LTO. Each run calibrates
its capacity, which was 23,000 to 28,000 per second. Three runs each, with a flood's target at 4% and the index delay counted once:

| `NAME` | Result |
|---|---|
| `tenfold` | 111 to 115% of the calibrated capacity, which is therefore an underestimate; no election, no `unknown` |
| `latency_is` | The p99 is within 5% of its earlier value 3 s after a stall of 2 s |
| `flood_of`, 50,000 old IDs per second | The others' p99 +7 to +10%. The index read them all, so this was no overload. |
| `bank_that` | The p99 of the step is below that of the bank beside it |
| `flood_beyond` | +21 to +24%, with 110 to 132 ms in the first second; the flood gets 45 to 50% of the capacity |

With the final values, one run on a busy machine gave +21% for the flood and +6% for old IDs.

On shared 8-core virtual machines the calibration is useless: the speed of the two CPUs fell by half within a run, at a latency that showed a
full queue. There, and on a busy machine, tenfold overload held 0 to 8 elections. Their disks read 8,000 old IDs per second, and the others' p99
rose by 10 and 15%. `overload.toml` had 0 and 4 leader changes, against 4 for `a81ce74`.

## Slow connections

A client left only a silent gateway. With a delay toward the gateway that grows to 1.5 s, its calls took 1.57 s, and 0.80 s when it used two
gateways. The reply to a cutoff probe times the connection without the order, and now no call takes over 250 ms. This fits the fleet's late
region, whose largest bank sent 8 MB/s and so used one gateway, but that run had no data to confirm it.

## Frames

`ss -ti` on the clients' sockets, at 600,000 tx/s from 900 banks on one machine, per bank and round:

| Banks by size | Frames sent | Frames received | Pure acknowledgements, both ways |
|---|---|---|---|
| 1 to 3 | 3.08 | 1.01 | 1.22 |
| 46 to 150 | 0.95 | 0.93 | 0.17 |
| 451 to 900 | 0.57 | 0.69 | 0.26 |
| All | 0.72 | 0.78 | 0.26 |

Even the smallest bank has a posting in most rounds, so keepalives are at most a tenth of these 1.76 packets. Without them a quiet bank would
leave a paused gateway a latency later, and a frame every second round would add 8 ms. Neither was built. Clients cause about 11,000 of a lane
machine's 23,600 packets per second, so at 35 µs each it would still be 1.6 cores busy without any.

A gateway waits for its cutoff only from 32 transactions per round: at 200 tx/s the cutoff has few samples, and waiting added 4 ms to the p99.

## Open

- A latency that stays 100 ms or more above the configured round trip limits the throughput, even if it is no queue. With a load average of 130
  on 32 cores, `capacity::backlog_of_a_stall_drains_at_80_percent_of_capacity` failed 4 of 4 runs, at latencies of 150 to 400 ms. With CPU priority it passed 3 of 3.
- Jitter lengthens real queues, so it slows a flood. With stops of 1 to 20 ms on all lane nodes, the simulated cluster carried about 0.35 of its
  capacity, against 0.29 with the first controller.

# Admission by measured queue delay

[Measured queues](measured-queues.md) have replaced this design, and contradict its conclusion that the two aims conflict in the simulator.

## Problem

The gateway [inferred floods](credit.md) from a usual latency, and exempted a bank by its [usual rate](bugs/backlog-counts-as-flood.md). The total window's target came from the
cluster file, with an estimator for longer round trips. Slow syncs therefore counted as a queue, and a bank without a usual rate as a flood. Both waited beside spare capacity.

## Design

The queue per bank and the max-min shares of the total window stay. Both windows now have one law: the target is a measured base plus a tolerated delay.
No state says that a flood is going on. The usual latency, the flood's start and end, and the estimator of round trips are deleted. **The usual rate stays**: see below.

- **The base is the lowest latency of 2.25 s.** The first controller failed with a measured base, because a standing queue became the base. Now all gateways drain in the same rounds,
  once per second. The order's round number is their common clock, so this needs no message.
- **The tolerated delay depends on the largest bank's share of the cluster.** All gateways see the same delay, so the largest bank yields first without coordination.
- **A limited bank is paced**, and its window has 50% of headroom.

It is not credit from the queues' occupancy. The queues that matter are in socket buffers, links and run queues of followers, and their only common measure is the time that they add.

## The two aims conflict

Latency rises with the load before any queue stands, since each stage handles a round's batch in one piece. Simulated, the p99 is 70 ms at 40% of the capacity, and 77 ms at an open-loop 80%.
So no design gives a flood the spare capacity and raises the others' p99 by at most 10%. A backlog at 80% needs 88% to drain in 7 s, and there the latency is a quarter above the base.

The gateway cannot tell that backlog from a flood. What it can see is how many calls gain and lose. The tolerance is therefore lowest at a share of 50%, and rises again to 60%.
**Those two numbers are fitted** to the flood scenario, whose bank has 45%, and the backlog scenarios, whose bank has 65%. A flood with over 60% of the transactions delays the others more than before.

## Attempts

Simulated, one seed. The flood's limit is 83.8 ms, and the backlog's 250 ms.

| Attempt | The others' p99 beside a flood; capacity used | The p99 7 s after a backlog |
|---|---|---|
| Usual rates and floods | 76 ms; 62% | 3.3 s |
| Window control, tolerance of 15% plus the jitter | 98 ms; 94% | 884 ms |
| Pacing with a gain of 0.2, 15%, no jitter | 84 ms; 75% | 2.0 s |
| The same with 10% | 81 ms; 71% | 4.3 s |
| Tolerance that rises with the third power above 50%, at least 2.5 median changes | 85 ms; 77% | 320 ms |
| The same with 1.5 changes and a gain of 0.35 | 79 ms; 70% | 362 ms |
| The sixth power, gains of 0.5 and 0.25 | 82 ms; 73% | 75 ms |

- Window control oscillated by 15 ms. That counted as jitter, which raised the target, and so on until the cluster was saturated.
- Subtracting the way to the leaders from each sample gave bases of 19 ms at a round trip of 30 ms on real processes: the minimum selects the errors. It now only raises the base.
- With the third power, the dominant bank stayed near a share of 50% for a second after a stall, and its backlog drained too late.
- Answers to recent duplicates gave no sample, so a resubmitted file kept whatever window it met. They now end an interval. Whether that ever stopped a file is not known.

## Why the usual rate stays

Without it, the last row passed all scenarios until unrelated changes reshuffled the simulation. Then a bank that stepped to 47% of the transactions had a p99 of 394 ms instead of 79, and the
dominant bank's backlog outlasted its limit. That is no accident of tuning: a bank near a share of 50% is held at 73% of the capacity, so any backlog of it grows at a load above that.
With the usual rate, this affects only a bank that is new to the gateway or exceeds 1.5 times its rate.

The missing fact is the bank's demand, which only its client knows. A client that reported its arrival rate would let the gateway tell a load that fits from one that does not. That was not built.

## Results and cost

| Simulated | Before | After |
|---|---|---|
| Syncs of 150 to 300 ms, at 5% of the capacity | Throttled | Not throttled |
| The p99 7 s after a new bank's backlog | 3.3 s | 73 ms |
| A flood of twice the capacity: the others' p99; the flood's share of the capacity | +9%; 22% | +16%; 33% |
| A flood of old IDs: the others' p99 | +4% | +12% |
| Ten times the capacity, after the first second | 98% or more | 94 to 99% |

Drains cost that throughput. Paced as the total window was, they left the cluster idle and cost 8%. With the index delay counted 4 times instead of 8, old IDs gave +19%.
About 330 lines were added to the gateway, and 275 deleted.

## Real processes

All processes shared 4 CPUs of a machine with a load average of 25 to 95, and the generator was late in every run, so **none of these is a valid measurement**. The clusters had 3 lane nodes, 12 lanes and 90 banks.
The builds preceded the last changes, and their profiles differed in the last two rows.

| Load | Before | After |
|---|---|---|
| A region is cut off for 8 s and returns into a surge with late retries, at 27,500 to 72,500 tx/s: the p99 of seconds 2 to 7 after the cut | 2,726, 1,944, 1,218, 903, 574, 80 ms | 1,430, 629, 284, 741, 701, 169 ms, without the usual rate |
| A quarter of 48,000 tx/s is retried after 10 to 15 s: the highest p99 of a second | 200 ms, with 20 leader changes | 128 ms |
| `flood.toml` at half of its rate: the others' p50 and p99 in the last 5 s | 55 to 58 and 78 to 85 ms | 75 to 77 and 108 to 124 ms |

**The last row is a regression**, and it had that direction in most runs: this flood has over 60% of the transactions. The flood's own throughput varied fourfold between runs of one build, and showed no gain.
The waits of 20 s that a full-size run of the first load had shown were not reproduced at this size, so they are not shown to be fixed. `overload.toml` and `capacity_benchmark` were not run.

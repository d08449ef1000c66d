# Admission by credit

## Problem

Admission was three controllers in series: the client's throttle, the submit window, and the gateway's window of 400 ms with a grace period
and a budget of refused bytes ([overload](overload.md), [fairness](fairness.md)). `simulator/tests/scenarios/admission.rs` reproduces the
failures in a CPU-limited cluster. All figures are simulated and from one seed, unless stated.

| Load | Before | With credit |
|---|---|---|
| Ten times the capacity, no retries: share of the capacity per second | 0.41, 0.53, 0.75, 0.96 | 0.59, 0.96, 0.94, 0.98 |
| The same with retries and dedicated gateways | 0.70, 0.81, 0.13, 0.95; 0.5% `unknown` | 0.76, 1.14, 1.01, 0.97; none |
| A flood of twice the capacity: the others' p99, from 69 ms | 400 ms | 81 ms |
| A flood of uncached old IDs | The others' calls end `unknown` | From 64 to 76 ms |
| A stall of 2 s at half of the capacity: shares of the next 3 s | 0.70, 1.00, 0.80 | 0.81, 1.00, 0.69 |

The stall did not fail before in this cluster, so the queue of 13 s on separate machines is **not reproduced**. Its suspected cause, a window
that decays with time, is gone: windows change only when answers arrive.

## Design

The gateway keeps a queue per bank, and credit covers only what has not left that queue. The control loop therefore has no client round trip,
a shrinking window refuses nothing, and a client that ignores its credit fills its own queue. Credit as a limit on unanswered bytes, enforced by
refusals, was considered first: each decrease would race with frames in flight.

A step from 0 to 1.5 million tx/s must pass at once, and before the first answer it looks like a flood of a small cluster. The windows
therefore start large, and shrink only after a queue has been seen. The price is the first 200 ms of a flood: the p99 of its first second is 160 ms.
Surge control had limited a bank by its history alone, and so limited legitimate ones.

Line rate and low latency need different queues, so there are two windows. Both follow FAST TCP, whose equilibrium is fair between
gateways that never talk to each other. Congested gateways drain the queue together once per second, by round number, as BBR does, or the
base latency would creep up. That costs about 4% of the throughput (0.96 without it, 0.92 with it).

## What failed

| Attempt | Result | Change |
|---|---|---|
| Total window = peak throughput × (base + delay), as in BBR | Bursts of answers doubled the peak, the queue became the base, and latency reached 1.9 s; 8% `unknown` | Adjust by the ratio of latencies; the base rises by at most half per second |
| Each session of a bank got the whole credit while its queue was empty | Six sessions sent six windows at once, and reading them starved the leader | Active sessions share half a window |
| No pacing, or pacing at window / base | A window moved through the stages as one burst: 0.69 to 0.90 of the capacity | Pace at window / target latency: 0.89 to 0.97 |
| Pacing of 900 backlogged banks, real processes on 2 CPUs | Three frames per bank and round; about 25,000 tx/s at first, and 300,000 once few banks were left | Small windows leave in one piece, and keepalives are rare under congestion. Not timed by itself. |
| Every leader change lifted the limit of the largest bank, to drain backlogs | Real processes: the flood caused leader changes, and the others' p99 was 333 ms | Only a fault that began without a full window counts: 86 ms, from 73 |
| A floor from the highest recent throughput | It overestimated, and kept 200 to 400 ms queued on real processes | The mean of 2 s |
| A gateway was slow after 500 ms of late answers, weighted by attempts | A flood's start moved the flood to the next gateway, and back after 5 s: p99 100 ms | Three periods of 300 ms, weighted by entries |
| An old ID cost 4 KiB, and congestion started at the measured rate | The index queue degraded the lane node | 16 KiB, and congestion starts at half of the rate |
| Congestion at 48 ms of rising delay | On 42 machines, six gateways declared it in the first second of a healthy load | 80 ms; 160 after a failover, and 240 after idleness |
| 160 ms or more unless the load had risen | A fleet whose links were all limited held 4 to 8 elections, against 1 at 80 ms | 80 ms at any load |
| All resends waited for the end of a stall | A call stayed on a gateway that alone was cut off | Clients prefer a gateway whose credit reports no stall |

The real figures are diagnostic: one run each, on a machine with a load average of 50 to 100. In `flood.toml` the flood got 100,000 tx/s
on average where 330,000 were possible, and the p99 in its own region rose from 55 to 77 ms.

## Open

- `overload.toml` misses its aim on real processes (one run, load average about 100). Throughput per half second was 16,000 to 215,000 tx/s in the
  first 2 s, then 130,000 to 450,000, with 16 re-elections and no unanswered posting. The cost per bank and round dominates while all 900 are backlogged.
  With a bandwidth limit instead (`capacity::`), three times the capacity gave 93 to 97%, and no `unknown`.
- A second run of `flood.toml`, with a late load generator, gave the others a p99 of 163 ms and the flood only 20,000 tx/s. Jitter of the
  machine counts as a queue, so a dominant bank can stay at the floor of its window for as long as it has a backlog.
- With the simulator's feature `no-idle-ticks`, the scenario of old IDs fails. Its cause was not established.
- Under CPU starvation, before the floor of 80% of the throughput, single calls waited 9 to 25 s. That was not measured again.

## Frames

- Forwarding at the cutoff added 4 ms to the p99 of 200 tx/s, whose cutoff has few samples. A gateway waits for it only from 32
  transactions per round. A transaction can now miss two cutoffs, so the gateway aims at one miss in 33 instead of 9.
- Keepalives leave every second round instead of every round, and results wait for a status or a keepalive. A client still leaves a paused gateway after 25 ms.
- Neither was timed by itself. Frames of clients remain most of a lane machine's packets. Fewer would need frames every second round, and 8 ms more latency.

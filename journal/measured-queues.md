# Admission by queues that are measured where they are

[Credit from each leader](leader-credit.md) has replaced the total window. The window of a client is still the one described here.

## Problem

Gateways took the latency above its minimum of 2 s for a queue ([the previous design](queue-delay-admission.md)). Every round waits for its slowest lane, so on starved machines that excess is 100 ms without any queue, and
[the largest banks were throttled](bug-largest-bank-is-throttled.md). On 180 machines at 1.5 million tx/s, two stalls of 0.4 to 1 s left a backlog for 15 s, although the cluster had shown 1.9 million. A bank with about half of the
transactions was also held at 73% of the capacity, unless a record of its usual rate exempted it.

## Design

A latency is split into a **queue delay**, which is measured, and the **path**, which is the rest. Only the first shrinks a window. The base, its history, the periodic drains, the jitter estimate and the usual rate are deleted.

| Queue | Measure | What makes it independent of the path |
|---|---|---|
| Before the leader | The forward's round trip, less the leader's planned waits | The leader states its measured round trip to the gateway's region |
| Behind the leader | The lateness of the health reports that follow the appends on their connection, at the fastest majority | The rise of the round trip of small messages, on another connection, is subtracted |

- **The median leader counts.** IDs spread evenly, so a full cluster has a queue at most leaders. A starved minority is a matter for leader transfers.
- **An unused total window covers 0.6 s of the peak rate**, so a stall of that length holds back nobody.
- **A bank with half of the transactions tolerates one round.** A node then just finishes a batch before the next arrives. That one value replaces a curve that was fitted to two scenarios.
- **A mean path of 0.5 s above the configured one counts as a queue.** That bounds what is not measured: disks and aggregators.

## The two aims did not conflict

The previous entry concluded that no design gives a flood the spare capacity and keeps the others' p99. The cause was the pacing: a waiting bank resumed only once a round's worth fitted, at the arrival of a summary, so rounds carried
none or twice its share. It now resumes at 8 KiB, and the gateway drains its queues just before each cutoff. Simulated, one seed, after the flood's first second; the others' p99 is 70 ms without it:

| Queue delay of an interval; tolerance | Pacing | Capacity used | The others' p99 |
|---|---|--:|--:|
| The previous design | Bursts | 73% | 81 ms, with the first second |
| Lowest; 6 ms | Bursts | 96% | 92 |
| Lowest; 3.5 ms | Bursts | 88% | 86 |
| Mean; 6 ms | Bursts | 73% | 80 |
| Mean; 6 ms | Even | 79% | 76 |
| Mean; 7 ms | Even | 82% | 75 |
| **Mean; 8 ms** | Even | 89% | 78 |
| Mean; 10 ms | Even | 98% | 84 |
| Mean; 12 ms | Even | 99% | 94 |

The two changes of the pacing were not measured apart. At 6 ms three backlog scenarios fail, and at 10 ms both flood scenarios would.

## What failed

| Attempt | Result | Change |
|---|---|---|
| Each leader's lowest delay of an interval | A flood of old IDs was not seen until the index degraded its node: a round without the flood always gave a short sample | The mean |
| A window of at least the peak rate times the measured path | The path includes other lanes' queues, so the gateways inflated each other's windows. Saturated links: refusals as `unavailable`; saturated disks: `unknown`. | The lower bound uses the configured path |
| Only the lateness that followers report | Their reports wait behind their own appends, so the signal was twice the queue old. Saturated links: a small bank's p99 of 680 ms. | The other direction counts too: 444 ms |
| Growth at the full gain during a backlog | The 444 ms | A gain of 0.4: 250 ms. The lowest path of 1 s as a bound gave 304 ms and 7% more throughput, but is a base again. |
| A step up by the square of the unused tolerance | Once admission results shared a write, a dominant bank's backlog outlasted its 7 s | A linear step. The flood's share rose from 50 to 51%. |
| One round for old IDs too | The others' p99 +19%: all requests wait for the index in one queue, while links serve connections in turn | Half a round: +8%, for a tenth fewer old IDs per second |
| The share of a gateway's only bank | One bank on two gateways counted as two with 50%, and a stall drained at 79% of the capacity | That bank has only the total window |

## The ambient delay

On the fleet a forward takes 11 to 15 ms at the median, at a load that fits. A bank with half of the transactions would be slowed without end there, which is the original fault at a smaller scale. The tolerance is therefore at least 1.5 times
the queue delay of the times in which no backlog can be its cause: without one, or once the bank has been slowed to half of its rate. **This is a measured reference, though of one queue and without drains.** If such a delay starts together with the backlog,
the bank is slowed for about 4 s. If the capacity halves during a flood, the reference rises until only the total window applies. Neither case concerns a bank below 16% of the transactions; the fleet's largest has 11%.

## Results

Simulated, one seed. The scenarios are in `admission.rs`.

| | Before | After |
|---|---|---|
| A quarter of 12 lane nodes is stopped for two thirds of the time, at a tenth of the capacity: the p99 of `gateway_wait` | 82 ms | 8 ms, the wait for the cutoff |
| They stop in turn for 550 ms of each second | 167 ms | 6 ms |
| A bank with 48% of a load of 80% has a backlog of 0.5 s: the p99 5 s later | 1,258 ms and rising | 75 ms |
| A flood of twice the capacity: the others' p99; the flood's share of the capacity | +16%; 33% | +14%; 51% |
| A flood of old IDs: the others' p99 | +12% | +8% |
| Ten times the capacity, after the first second | 94 to 99% | 96% or more |
| 1.5 times what the leaders' links carry: the smallest bank's p99 | 374 ms | 237 to 368 ms, by the build |
| **1.5 times what the disks write: the same** | **355 ms** | **802 to 818 ms** |

The first two rows reproduce the wait, but not the fleet's backlog of seconds: in those 4 to 5 s, the largest banks' p99 was within 2% of the smallest banks' with both designs.

## On 180 machines

`7750dac9` against `7601c1c2` on the same machines, at 1.5 million tx/s: one run of 40 s each, with a late generator. The p99 of `gateway_wait` was 8.5 ms, a round, against 22 to 42, and the worst region's acknowledgement p99 was 211 against 361.
The builds differ in much besides the windows, so only the first figure is this design's own.

## Real processes

A 32-core AMD EPYC virtual machine with data in memory, `9bae319b` alternating with the new design, three runs each. The builds also differ in leader transfers and replicas. The first three rows ran side by side on six cores each, beside two other workloads,
without LTO, at `39efb63a`. The last two ran side by side at `e1165f18`.

| | Before | After |
|---|---|---|
| `capacity_benchmark::tenfold...`: the mean share of the calibrated capacity; elections | 75%; 16. 130%; 0. 122%; 0, at a load of only 9.6 times. | 99%, 134%, 102%; none |
| **`capacity_benchmark::flood_beyond...`: the others' p99** | All three failed before printing it. Earlier builds had +21 to +26%. | **63 to 106 ms, and 64 to 98.** The third failed before printing it. |
| A file of a million payments; again 9 s later | 2.7 to 2.9 s; 3.0 to 3.5 | 2.4 to 2.6 s; 2.8 to 2.9 |
| A quarter of 120,000 tx/s is retried after 10 to 15 s: the highest p99 of a second | 110, 71, 72 ms | 70, 72, 104 ms; the last with 14 leader changes |
| A region is cut off for 8 s and returns into 290,000 tx/s: the p99 of seconds 3, 4 and 5 after the cut | 1,406, 996, 667 ms; 118, 74, 68; 325, 78, 69 | 102, 71, 68 ms; 106, 81, 69; 108, 74, 69 |

**Every run of the last row had a late generator** (p99 21 to 89 ms), so it is no valid measurement. The old design met the limits of the third and fourth rows too.

**The flood is a regression** against the earlier builds. It got 48 to 75% of the calibrated capacity. The cause was not isolated. Inference: on saturated CPUs every stage waits about as long as the one that is measured, so a round there costs the others
four or five. A rise of the ambient delay would look the same.

## What stands in the way

- **Disks.** A group commit of 300 ms looks the same whether the disk is slow at any size or out of bandwidth. Only a change of the load tells them apart, which is what the drains did. Where disks are the bottleneck, a flood now delays all banks.
- **The goal of +10% beside a flood.** Simulated, the rise after its first second is 12%, and 8% at a tolerance of 7 ms, which leaves too little capacity for a backlog at a load of 80%. The rest is the flood's start: its first 6 MiB pass before any limit applies.
  On real CPUs the goal is far off. The next step is to log `queue_us` and `client_delay_ms` in that benchmark, and to try the sum of the two queues in place of the longer one.

# Lookahead, the round offset and idle ticks

Every acknowledgement waits for the slowest lane. Simulated figures are the acknowledgement p99 in ms for east /
central / west, from `simulator/tests/scenarios/latency.rs`, one seed, with 8 ms rounds unless stated. Each
mechanism was switched off by a temporary edit to measure it alone.

## Lookahead

| Lanes without the faulty node | Without lookahead | With it |
|---|---|---|
| Healthy | 45 / 43 / 63 | 45 / 43 / 63 |
| Dead node in east | 78 / 63 / 63 | 45 / 43 / 63 |
| Dead node in central | 93 / 78 / 93 | 45 / 43 / 63 |
| Dead node in west | 45 / 43 / 76 | 45 / 43 / 67 |
| Leader in east, gradually 200 ms slower | 243 / 234 / 261 | 45 / 43 / 63 |
| Leader in west, the same | 245 / 230 / 263 | 45 / 43 / 67 |
| Leader in east, suddenly 200 ms slower | 78 / 63 / 64 | 47 / 43 / 63 |
| Syncs of 50 to 100 ms in central | 93 / 78 / 76 | 45 / 43 / 63 |

Real processes, one run each on a 32-core machine with a load average of 34, with the two workloads reduced to 45
banks, 3,000 tx/s and 11 s:

| Fault | p99 before it | p99 of unaffected lanes |
|---|---|---|
| Leader in central, 200 ms slower | 59 / 63 / 76 | 55 / 54 / 73 |
| Dead follower in east | 67 / 60 / 73 | 53 / 50 / 72 |

The first column includes the postings in flight when the fault started, which weigh much in a run this short. At
75,000 tx/s the generator missed its schedule on that machine, so those runs gave no valid latency.

**Rejected on paper: feedback from the aggregators.** A lane would move ahead whenever it is the last to complete
some region's round. With one member per lane, each region is always last in every other, so they push each other
ahead without end. The chosen input, the time from an append to its replies, depends on nobody's lookahead.

**First attempt: the leader's own commit time, less the healthy one.** With 5 ms rounds and a dead node in east,
east went from 43 to 54. The guess that a lag is largest at the leader was wrong. A central lane that loses its east
follower commits 20 ms later for its leader, but east hears of it after 65 ms instead of 15. The leader now times each
member and computes the commit's arrival in every region: 45.

**Second attempt: ignore a lane's lag below 15 ms plus a round.** With a dead node in west, central lanes lag by 13 ms
there, and west went from 61 to 73 (5 ms rounds). The noise is in each member's sync time, not in the geometry, so
the threshold moved to the members. A healthy lane's lag is then exactly zero, and any other lag counts.

**A leader's own pauses looked like lag.** Repeated pauses filled three windows, and the lane's transactions then waited
for the lookahead; an existing scenario caught it. Measurements now restart after a pause.

**A leader that is slow but never silent** first kept its lanes, because reply times do not tell it from two slow followers.
The round trips to the aggregators do: the excess that all of them share is the leader's own. With links or a disk at 250 ms,
the longest simulated delivery falls from 360 and 456 ms to 121 ms (healthy: 72), and peaks at 491 ms around the handover.
The thresholds of 100 ms and 5 s were not tuned, and the handover has not been run on real processes.

## Round offset

| West's offset | Jitter up to 1 ms | Jitter up to 5 ms |
|---|---|---|
| None | 53.0 / 43.3 / 63.2 | 65.2 / 56.0 / 76.3 |
| About 8 ms: a margin of 2 ms (chosen) | 45.3 / 43.0 / 63.0 | 57.3 / 56.3 / 76.1 |
| About 10 ms: no margin | 44.2 / 43.3 / 63.4 | 56.5 / 55.5 / 76.1 |

The simulator shows no cost to west even without the margin. It stays because it costs east only 1 ms, and the
simulator has no bandwidth limit, which slows east's batches on the longest link most.

The offset shifts the node's ticks in time, while lookahead adds whole rounds. An offset in whole rounds would have a
threshold at which noise gives two nodes of one region different values, and the one ahead would wait a round for the other.

## Idle ticks

`workloads/idle.toml` on real processes, one run each, on a 32-core machine that was compiling (load average 17 to 42),
so its latencies are upper bounds:

| | Cores | Growth, kB/s | p99, east / central / west |
|---|---|---|---|
| A tick per 8 ms round | 4.0 | 1,160 | 51 / 50 / 72 |
| Ticks of 24 ms, tick requests, round steps in the log | 2.3 | 602 | 77 / 79 / 80 |
| Also sending a quiet client's call at once; two runs | 2.2, 2.1 | 616, 613 | 78 / 77 / 81, 75 / 74 / 76 |

The round steps were not measured apart, and the gain of the client's change is within the noise.

| Simulated, 100 tx/s | Time between entries | p99 |
|---|---|---|
| A tick per round | 8.0 | 45 / 43 / 63 |
| 24 ms everywhere | 24.0 | 69 / 68 / 79 |
| 24 ms with tick requests (chosen) | 20.4 | 69 / 69 / 69 |
| 16 ms with tick requests | 14.7 | 61 / 54 / 63 |

**Rejected on paper: closing rounds only on demand.** A request from west reaches east after 40 ms, and east's commit
needs another 40 ms to return: 80 ms before any overhead. Requests therefore stay within a region.

**Rejected on paper: idle lanes close far ahead.** A lane's next transaction then gets a round that the other lanes
have not closed, and waits for their next skip. That is the same as a longer round.

**Not built: rewriting the log's last sector.** Most of the remaining growth is the padding of each sync to 512 bytes.
Packing groups into one sector would remove it, but a lost write could then restore an older valid version of a
sector, which recovery must tell from a clean end. The log's rule that synced bytes are never overwritten was kept.

## Clocks with a wrong rate

With one monotonic clock at 0.1 or 0.5 of its rate, delivery stayed at 260 to 390 ms. Its node ticked rarely,
but often enough for its peers' adaptive timeouts. A fast clock pulled every round clock along.

| Option | Judgement |
|---|---|
| Tick when a peer's message shows the end of the round | Not built: it corrects neither timeouts, leases nor a fast clock |
| Give up leadership and gateway work | Not built: it needs the same measurement, and costs as much as a dead node |
| Measure the rate from one-way timestamps | Not built: a growing queue makes all peers look slow |
| Scale each role's clock by round-trip probes of two peers | Chosen: no timer had to change |

At rates of 0.03, 0.1, 0.3, 0.5, 2 and 10, and after each repair, the longest simulated delivery settles at 72.3 to 72.5 ms
(healthy, with idle ticks: 72.4). At 10% fast, the p99 of other lanes fell from 50 / 47 / 67 to 45 / 43 / 63.
The cost is 8 probes and 8 replies per second and role. No test changes the rate of a real process's clock.

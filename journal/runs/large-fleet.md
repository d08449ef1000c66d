# 1,000 machines

120 replicas, 96 lanes and 900 banks on 1,000 small virtual machines. **The goal of 1.5 million tx/s was missed.** The
highest rate held for 60 s with every replica within 1 s of the head is 400,000. All five runs ended without a violation
or an unanswered posting, and with equal chain hashes and state digests on all replicas.

| Goal | Measured | Met |
|---|---|---|
| 1.5 million tx/s for 60 s | 839,000 acknowledged per second, because [lagging replicas overloaded the lane nodes](#overload). With six replicas, 1,498,773. | No |
| All 120 replicas within 1 s | None at 1.5 million, 111 at 600,000, all at 400,000 | No |
| Acknowledgement p99 of 100 ms | 115 ms in the worst region at 400,000, faults included | No |
| Each fault's gap under 2 s | At most 390 ms at 400,000, and 498 ms at 600,000 | Yes |
| Aim for 200 ms | The median replica's gaps are 54 to 131 ms, and the worst one's 232 to 498 ms | No |
| Bytes cross regions at most 2.3 times | 2.16 to 2.26 times from 400,000 to 1 million; 2.8 at 100,000; up to 8 while replicas lag | Partly |

## Method

| Role | Machines | Cores each |
|---|---|---|
| Lane nodes, each leading two lanes and following four | 48 | 4 |
| Gateways | 24 | 4 |
| Aggregators: 6 roots and 18 leaves | 24 | 4 |
| Replicas | 120 | 3 |
| [Relays](../../docs/fan-out.md), in 16 stripes, with up to four consumers each | 772 | 1; twelve have 3 |
| Load generators | 12 | 4 |

The machines have 4 GiB per core, and are divided evenly over three regions with round trips of 30, 50 and 80 ms. The network
has an MTU of 60,000 and runs through tunnels on the machines' own cores. A packet to a peer that was not used for 30 s
is delayed. The hosts are shared, so speeds vary between machines and runs: the worst lane node of a run lost 0.3 to 1.3
cores to steal time. Before each run, lane nodes and replicas got the machines that had done best in the preceding ones.

The commit is `6888806`. Settings are the defaults, except those in this command and `net.core.rmem_max` of 4 MiB.

```sh
lanecast init --dir cluster --lane-count 96 --lane-node-count 48 --gateway-count 24 --aggregator-count 24 \
  --replica-count 120 --relay-count 772 --bank-count 900 --failure-timeout-ms 60 \
  --metrics-addresses 127.0.0.1:9400 --rtt-ms east-central=30,central-west=50,east-west=80 --addresses ...
lanecast bench workload.toml --cluster cluster/cluster.toml --part I/12 --sums ...
```

```toml
seed = 6
traffic = { account_count = 10000000, retry_ratio = 0.001, retry_delay_ms = [100, 5000] }
phases = [{ duration_s = 2, rate = 200000 }, { duration_s = 60, rate = 400000 }, { duration_s = 24, rate = 400000 }]
```

Each run has a new cluster, and was made once. Every transaction is [checked by sums](../../docs/workloads.md#checking-by-sums);
a replica that restored a snapshot is checked from there on. B and E have `wait_for_results = false`.

| Run | Phases, in thousands per second | Postings | Ack p99 of the whole run, ms: central, east, west | Leader changes | Replicas that restored a snapshot |
|---|---|---|---|---|---|
| A | 100, 400, 700, 1,000 | 19,401,446 | 177, 96, 115 | 6 | 2 |
| B | 700, 1,250, 1,500 | 102,778,460 | 119,000, 144,000, 91,000 | 343 | 117 |
| C | 300, 600, then faults | 52,205,506 | 118, 126, 135 | 14 | 0 |
| D | 200, 400, then faults | 34,004,348 | 97, 107, 115 | 15 | 0 |
| E | 700, 1,500, with six replicas and no relays: 114 machines | 91,382,596 | 94, 102, 108 | 8 | 1 |

The generators of B missed their schedule, so its latencies are only diagnostic.

## Rates

A replica's lag is the time since the schedule reached its position. It is read from its trace every 100 ms, and is
uncertain by about 0.1 s. Applied rates include positions that a snapshot skipped. Latencies are over all regions.

| Offered per second | Run, s | Acknowledged per second | Applied, thousands: slowest, median | Replicas always within 1 s | Largest lag, s | Ack p99, ms: median second, worst second | Bytes across regions per posting of 250 |
|---|---|---|---|---|---|---|---|
| 100,000 | A, 6 | 98,966 | 98, 100 | 120 | 0.2 | 117, 131 | 708 |
| **400,000** | D, 60 | 399,855 | 399, 400 | **120** | 0.6 | 96, 170 | 565 |
| 600,000 | C, 60 | 599,679 | 598, 600 | 111 | 1.8 | 116, 204 | 550 |
| 700,000 | A, 8 | 697,606 | 365, 695 | 116 | 3.9 | 98, 176 | 545 |
| 1,000,000 | A, 10 | 997,617 | 571, 980 | 68 | 7.0 | 111, 242 | 540 |
| 1,250,000 | B, 8 | 1,243,390 | 634, 1,036 | 5 | 4.1 | 117, 163 | 600 |
| 1,500,000 | B, 60 | 839,454 | 445, 640 | 0 | 43 | 110,000, 146,000 | 1,988 |
| 1,500,000 | E, 60 | 1,498,773 | 1,289, 1,387 | 0 of 6 | 11.5 | 97, 177 | 614 |

At 600,000, every replica's median lag is below 0.2 s, and the nine that exceeded 1 s recovered. Bytes across regions are the
TCP payload that all machines received from other regions, sampled with `ss` every 2 s. About 16 MB/s of it goes to the root
aggregators whatever the rate.

## Faults

They follow the 60 s of C and D. Each lane node led two lanes when it was hit, and the relay was the root of a tree, with four
consumers. A killed process was restarted after 4 s. The figures are each replica's longest delivery gap that overlaps the
2 s after the fault, as the median and the maximum over the 120 replicas.

| Fault | Gap at 400,000, ms | Gap at 600,000, ms |
|---|---|---|
| An east leader is paused for 300 ms | 72, 232 | 116, 295 |
| A central leader is killed | 131, 277 | 130, 250 |
| A west relay is killed | 54, 390 | 72, 498 |
| None, over the whole 60 s | 183, 529 | 267, 1,368 |

The maxima are thus within the fleet's own variation. At 600,000, one replica also had a gap of 1,067 ms between the second
and the third fault. The longest gap in acknowledgements followed the kill of the leader: 126 ms at 400,000, and 218 ms at 600,000.

## Plain TCP

All 132 machines with 3 cores received at once for 7.5 s, each from 16 relay machines of its region, without TLS.

| MB/s | Needed at 1.5 million | Slowest machine | Median | Fastest | Machines below the need |
|---|---|---|---|---|---|
| All 16 connections | 390 | 306 | 477 | 702 | 13 |
| The slowest connection | 24.4 | 15.0 | 24.9 | 37.3 | 58 |

The total is 63 GB/s, against a need of 47. The fleet's total is therefore no limit, but its slower machines have no margin at
1.5 million even when they do nothing else. **The network does not explain the misses from 600,000 to 1 million**, which need
156 to 260 MB/s. At 700,000, three of the four lagging replicas were among the four with the most steal time.

## Overload

A replica that is behind the relays' caches reads from the lanes' members. When most replicas do so, their traffic fills the
lane nodes' links, and **ordering slows for all banks**.

| Offered per second | A lane node sends, MB/s: mean, maximum | Through the trees alone, derived | A relay sends, MB/s: mean, maximum |
|---|---|---|---|
| 400,000 | 11, 11 | 11 | 22, 27 |
| 1,000,000 | 32, 50 | 27 | 55, 100 |
| 1,250,000 | 71, 178 | 34 | 62, 126 |
| 1,500,000 | 259, 324 | 41 | 17, 62 |

In B, the p99 passed 1 s in the fourth second at 1.5 million. One load machine then received no acknowledgement for up to 19 s.
The cluster recovered by itself, and the last posting was acknowledged about 100 s after the load had ended.

## Load per node

Means over each role's nodes for 60 s, from their [metrics](../../docs/monitoring.md#metrics) and `/proc`. Sockets and memory are the
maximum of any node. A machine's busy cores include the network stack and the tunnels.

| Run | Role | Messages per second: sent, received | MB/s: sent, received | Sockets | Resident MiB | Cores: process, machine |
|---|---|---|---|---|---|---|
| D: 400,000 per second, 988 nodes | Lane node | 5,883, 4,622 | 11.1, 7.3 | 150 | 608 | 0.42, 1.30 |
| | Gateway | 13,178, 12,328 | 4.9, 5.4 | 214 | 248 | 0.30, 1.36 |
| | Root aggregator | 1,128, 23,662 | 1.9, 4.1 | 152 | 247 | 0.28, 1.61 |
| | Leaf aggregator | 10,600, 1,772 | 8.0, 0.9 | 146 | 247 | 0.19, 1.21 |
| | Replica | 275, 12,576 | 0.1, 104.7 | 94 | 422 | 0.38, 1.27 |
| | Relay | 2,634, 802 | 22.3, 6.5 | 30 | 263 | 0.07, 0.28 |
| E: 1.5 million per second, 102 nodes | Lane node | 7,639, 6,595 | 61.7, 25.1 | 155 | 732 | 0.54, 1.72 |
| | Gateway | 18,753, 19,603 | 17.5, 18.2 | 200 | 245 | 0.38, 1.64 |
| | Root aggregator | 1,134, 26,951 | 1.9, 4.2 | 160 | 245 | 0.30, 1.90 |
| | Leaf aggregator | 10,022, 1,831 | 4.2, 0.9 | 120 | 245 | 0.18, 1.17 |
| | Replica | 3,179, 4,986 | 2.1, 361.1 | 173 | 690 | 0.66, 1.98 |

[Sizing](sizing.md) derives fleets from these figures.

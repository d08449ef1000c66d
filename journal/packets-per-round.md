# The packets of a round

## Problem

On 36 lane machines that are also gateways, at 1.5 million tx/s, the median one sent 110 packets per round and received 98. Its process used 0.7 cores, and the network stack and the tunnel 1.35.

## Count

One machine with 36 lane nodes, 36 lanes, 6 aggregators, 6 replicas and 900 banks, at 400,000 tx/s, commit `7601c1c2`. The figures are the segment counters of `ss -ti` over 4 s, per lane node and round, without
a node's connections to itself. A temporary log named each socket. Loopback's MTU is about that of the fleet.

| Kind | Sent: data | Bare ACKs | Received: data | Bare ACKs |
|---|--:|--:|--:|--:|
| Clients | 24.8 | 2.3 | 16.7 | 7.3 |
| Forwards | 11.3 | 5.5 | 11.3 | 5.5 |
| Admission results, with the probes and leaderships of the region | 10.6 | 5.2 | 10.6 | 5.2 |
| Marks, to 6 roots after each of 1.4 syncs | 8.4 | 0 | 0.1 | 3.7 |
| Appends, their replies and health reports | 6.5 | 3.6 | 6.1 | 3.8 |
| Heartbeats | 2.3 | 1.3 | 2.0 | 1.4 |
| Probes and leaderships of other regions, and all replies to probes | 4.0 | 4.0 | 4.0 | 4.0 |
| Summaries from 2 roots to 2 roles, their renewals, and the round clock | 0.8 | 2.3 | 4.3 | 0.7 |
| Feeds and their credit | 3.2 | 0.2 | 0.2 | 1.2 |
| Results from 2 replicas | 0.2 | 0.7 | 1.5 | 0.2 |
| All | 71.8 | 24.9 | 56.8 | 32.7 |

Receipts are part of each row: about 4 per round in all, with their ACKs. The fleet has more segments of appends and feeds, because it has more bytes.

- **The exchange between 12 gateways and 12 leaders is the largest group between nodes:** 33 of the 97 packets that a node sends.
- Linux acknowledges every second small segment of a one-way connection, whatever `TCP_QUICKACK` says: a read that empties the buffer sends an ACK once two pushed segments are unacknowledged.
- Probes, leaderships, background health reports and receipts each left in one burst, of 24 to 70 writes. With 36 nodes, about 5 had such a burst in any round (computed), and every round waits for all.

## Changes

| Change | Why it costs no latency |
|---|---|
| The admission results of three rounds share a write | A gateway cannot use the result of a new ID before its summary, at least 30 ms later. A result waits at most 16 ms, and less if the round completes sooner. A refusal, a known ID, another region's gateway, a degraded leader and a change of leadership all send at once. |
| The region's probes and leaderships join that write. Those of other regions share one write per 200 ms. | Probes keep their rate, and leaderships become more frequent |
| Each peer has its own phase for probes, leaderships, background health reports and receipts | |
| Receipts once per second instead of twice | The sender's timeout of 2 s is unchanged. A pause of the receiver now causes a second dial after 1 to 2 s, instead of 1.5 to 2. |

The same count at `d08a3282`, one run. That commit also has other changes, of which the placement and the compression affect the appends.

| Sent per node and round, data and bare ACKs | `7601c1c2` | `d08a3282` |
|---|--:|--:|
| Admission results | 15.8 | 5.6 |
| Probes and leaderships of other regions, and all replies to probes | 8.0 | 6.0 |
| Appends, their replies and health reports | 10.1 | 7.0 |
| All | 96.7 | 81.0 |
| All received | 89.5 | 75.3 |

On 180 machines at 1.5 million tx/s, `7750dac9` against `7601c1c2`, the median lane machine sent 102 packets per round instead of 116, and received 93 instead of 106. That is one run each with all changes of the period, which also
cut its bytes by a fifth. The worst region's p99 was 211 ms instead of 361; the share of this change in that is unknown. What the phases gain by themselves was not measured.

With 9 lane nodes a gateway has three leaders, and nothing measurable changes: `peak.toml` at 1 million tx/s took 14.31, 14.70 and 14.70 node cores before, and 14.46, 14.81 and 14.80 after, with the same latencies.

**Failover.** Clients resend the attempts whose results a stopped leader still had. In the simulator, with 9 lane nodes, a leader paused for 300 ms, in each region with five seeds. The figures are the ranges over those 15 runs, in ms.

| Gateways | Rounds per write | Healthy p50; p99 | p99 from 100 ms before the pause until its end | Delivery gap |
|---|--:|---|---|---|
| On the lane nodes | 1 | 57.6 to 57.7; 61.8 to 62.7 | 184 to 247 | 62 to 96 |
| | 3 | 57.5 to 57.8; 61.8 to 64.7 | 184 to 251 | 62 to 96 |
| Dedicated | 1 | 57.5 to 57.9; 61.7 to 65.4 | 178 to 214 | 62 to 96 |
| | 3 | 57.3 to 57.8; 61.7 to 63.2 | 164 to 211 | 62 to 96 |

**A mistake.** The first version added one round to a result's slack per tick that did not send it. A late tick skips rounds, and the gateway's [windows](measured-queues.md) took those for a queue at the leader.

## Not built

The gains are computed from the count, in packets sent per node and round.

| Option | Gain | Why not |
|---|--:|---|
| Admission results on the connection of the forwards | 11 alone; 4 beside the shared writes | A link would need a second direction with its own receipts, limits and revocation. It saves only bare ACKs, while a shared write also saves a system call and a wake-up. |
| Admission results inside the marks and summaries | 5 | They would depend on the aggregators, and need a second path while the order stalls |
| A client sends each posting to the gateway beside its leader | Negative | A large bank would send 12 frames per round, and get 12 |
| One frame per two rounds to small banks | Up to 10 | The 200 smallest banks of a region have 17% of its postings, so the p99 would rise by a round |
| Marks to one root per remote region | 3 | A starved root is hidden only while the other has every mark |
| No heartbeat while the appends are current | 3 | It [halved the throughput under overload](round-cost.md#what-failed-or-was-not-worth-it) in its simple form |
| The lane role takes summaries from its own gateway | 1 | It ties two roles together |

## What remains

A node that is a gateway must send a forward to each leader of its region and a frame to each active bank, and its marks to six roots: 11 + 25 + 8 packets, and 6 ACKs for the forwards that it receives. Only a longer round or another layout
lowers that. [Dedicated gateways](fleet-layouts.md#layouts) take the clients and the forwards off the machines for which every round waits.

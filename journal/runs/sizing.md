# Sizing from the runs of commit `bdfa868` and earlier

The figures assume postings of 250 bytes, three members per lane, three regions and 10 million accounts. They come from
[small virtual machines](large-fleet.md) on shared hosts, whose network costs more CPU than Lanecast does. *Derived* means
calculated and not run. Confirm a fleet with [`lanecast bench`](../../docs/workloads.md#on-several-machines) before relying on it.

## Measured fleets

Load generators are not counted, except on the single machine.

| Fleet | Machines, cores | Acknowledged per second | Worst-region p99, ms | Replicas |
|---|---|---|---|---|
| [One machine](one-and-57-machines.md): 9 lane nodes, 6 replicas | 1, 32 | 1 million for 20 s | 80 to 106 | Lag p99 of 73 to 198 ms |
| [33 lane nodes that are also gateways](one-and-57-machines.md#separate-machines), 6 aggregators, 6 replicas | 45, 180 | 1.5 million for 20 s | 205 to 256 | Most fall behind |
| [48 lane nodes](large-fleet.md), 24 gateways, 24 aggregators, 6 replicas | 102, 402 | 1.5 million for 60 s | 108 | Largest lags of 2 to 12 s |
| The same with 120 replicas and 772 relays | 988, 1,540 | 400,000 for 60 s | 115 | All within 0.6 s |

**The smallest measured fleet that acknowledges the peak of 1.5 million tx/s has 45 machines of 4 cores.** No measured fleet
keeps all replicas within 1 s at that rate: their machines receive 250 to 700 MB/s, and the stream is 390 MB/s.

## A fleet for the peak

Derived. It is the 45 machines with faster links for the replicas.

| Role | Machines | Cores | Memory | Network each way |
|---|---|---|---|---|
| Lane node and gateway | 33 | 4 | 8 GiB | 250 MB/s |
| Aggregator | 6 | 4 | 1 GiB | 27,000 small messages per second |
| Replica | 6 | 4 | 3 GiB | 800 MB/s, such as 10 Gbit/s |

For a p99 near 100 ms, start from the 102 machines instead. The two runs also differ in version, lane count and failure timeout,
so the gain of each change is unknown. For 120 replicas with 10 Gbit/s, add no relays: each replica then
[forwards](../../docs/fan-out.md) about as much as it receives. That has not been run on separate machines.

## Rules

The **stream** `S` is 260 bytes times the rate: 390 MB/s at the peak. `N` is the number of lane nodes. `F` is the number of copies
that they feed: one per region with trees, and otherwise one per replica.

| Resource | Derived need | Measured |
|---|---|---|
| A lane node receives | `3 S / N` | 25 MB/s at the peak, with `N` = 48 |
| A lane node sends | `(2 + F) S / N`. As a gateway, add `S / N` each way. | 62 MB/s at the peak with `F` = 6; 11 MB/s at 400,000 with `F` = 3 |
| A gateway | Its banks' traffic, each way. A bank uses one gateway at a time. | A mean of 18 MB/s over 24 at the peak, and 55 MB/s on the busiest |
| Root aggregators | Two per region. Their messages depend little on the rate. | 24,000 to 27,000 per second from 48 lane nodes, and 0.3 cores |
| Leaf aggregators | Any after a region's first two; they take the consumers off the roots | Six per region sent 10,600 messages per second each. Fewer were not tried with 120 replicas. |
| A replica receives | `S`, and `2 S` to replay a backlog as fast as it arose | Links of 306 to 702 MB/s all held an `S` of 104 MB/s within 1 s. At 156 MB/s, 111 of 120 did. |
| A relay sends | `S / stripe_count` per consumer, with room for [one more](../../docs/fan-out.md#trees) | 1-core relays sent a mean of 33 MB/s for 60 s, with 0.35 cores busy |
| Between regions, in all | `2 S`, and 16 MB/s of marks with `N` = 48 | 540 to 565 bytes per posting from 400,000 to 1 million per second |
| Log, over all lane nodes | `3 S`: 4.2 TB per hour at the peak, until it is [trimmed](../../docs/retention.md) | 1.4 to 4.7 GiB per node [with history discarded](catch-up.md#disk), at 1.2 million with `N` = 36 |
| [ID index](../../docs/storage.md#id-index), over all lane nodes | 115 bytes of disk per posting: 620 GB per hour at the peak, until IDs [expire](../../docs/retention.md#expiring-ids) | 99 GB for 858 million postings |

| Process, at the peak | Cores | Resident memory after 60 s |
|---|---|---|
| Lane node, one of 48 | 0.54 | 732 MiB. The ID index's filters add 3 bytes per ID, up to 3 GiB. |
| Gateway, one of 24 | 0.38 | 245 MiB |
| Root aggregator | 0.30 | 245 MiB |
| Replica | 0.66 | 690 MiB. Subscribers add the [batches kept for tails](../../docs/state-machines.md#limits): up to 768 MiB, and 13% more for their index |

The network stack and tunnels of those machines took another 1.2 to 1.6 cores.

## Margins

- **Size replicas and relays for the highest rate that the gateways admit.** Replicas that fall behind cost the lane nodes
  [a bounded amount](../../docs/fan-out.md#what-a-source-sends), but their results and queries are late.
  Set [rate limits](../../docs/limits.md) whose sum the replicas can follow.
- **Give lane nodes dedicated cores.** Every acknowledgement waits for the slowest lane, so one machine with high steal time
  [sets the p99](catch-up.md#latency).
- On shared hosts, consider `failure_timeout_ms = 60`. With it, 60 s at the peak had 8 leader changes; the 45 machines had about 20
  in 20 s with the default of 30.

# Measuring other systems through the link emulator

The comparison needs etcd, NATS JetStream and TigerBeetle behind the same delays as Lanecast, and the same arithmetic.
The figures below are single runs on a machine with a load average of 20 to 40 on 32 cores. They guided the driver's
design, and are not the comparison.

## Routing

The emulator is an HTTP CONNECT proxy, and none of the three can dial one.

| Option | Outcome |
|---|---|
| One forwarder per pair of source and destination | Used for clients. It cannot serve etcd's members, which must agree on one URL per member, and NATS gossips one route address per server. |
| Reading the source from each protocol's first bytes | Not built: three parsers. |
| One forwarder per destination, which finds the connecting process in `/proc` | Chosen. It costs one look-up per connection. With central as the leader, the p50 of east and west exceeds central's by 31 to 33 and 51 to 55 ms in all three systems, as the round trips predict. |

## Fairness

- **Wrong guess: the nearest member is as good as the leader.** On paper both paths cross the same links. With etcd, the
  p50 of east and west exceeded central's by 41 and 63 ms through the local follower, and by 32 and 55 ms directly. The
  clients now connect to the leader.
- **Warm-up.** etcd's p99 was 136 to 209 ms in the first 0.4 s and about 100 ms afterwards, which would decide the p99
  of a 4 s run. The peers now get 1 s of load first.
- **The baseline commit stalls at the start of the load with 900 banks:** no acknowledgement for 1.8 s, and a p99 above
  1 s until the fourth second, which hid the fault. The comparison uses 90 banks for all Lanecast versions.
- The batch settings follow from each system's limits (TigerBeetle's pipeline of 8 requests, one sync per NATS message).
  They were not searched for an optimum.

## Plots

`plotters` draws them, with only its SVG backend, so no font library is linked. Throughput has one chart per run,
because the systems' bursts differ too much to overlay. The timeline is measured by one thread: one set of up to 1,500
histograms per thread would take gigabytes.

## Each system to its limit

The first comparison tried no rate beyond the highest that held, for three of its systems. This one has `d08a3282`, etcd 3.5.16 and NATS 2.10.27 from Debian 13, on one otherwise idle machine of 32 cores, with data on its disk.
The other systems' ten points alternated three times with Lanecast's four. Runs take 5 s, and the others get 2 s more for their answers. Figures are thousands acknowledged per second; the worst region's p99 in milliseconds.

| System | Offered | First run | Second | Third |
|---|--:|---|---|---|
| Lanecast | 50 | 49; 72 | 49; 72 | 49; 71 |
| | 1,000 | 990; 76 | 989; 76 | 990; 77 |
| | 1,500 | 1,478; 150* | 1,483; 101 | 1,483; 87 |
| | 2,000 | 1,623; 2,415* | 1,914; 872* | 1,643; 1,852* |
| NATS | 50 | 49; 104 | 49; 102 | 49; 106 |
| | 300 | 295; 118 | 295; 125 | 296; 123 |
| | 450 | 442; 129 | 443; 128 | 442; 137 |
| | 600 | 568; 537 | 556; 477 | 556; 567 |
| | 800 | 586; 1,461 | 594; 1,401 | 649; 1,006 |
| etcd | 50 | 49; 110 | 49; 103 | 49; 113 |
| | 100 | 99; 117 | 98; 122 | 99; 119 |
| | 125 | 123; 138 | 123; 145 | 123; 137 |
| | 150 | 144; 245 | 136; 511 | 136; 485 |
| | 200 | 125; unanswered | 73; unanswered | 64; unanswered |

\* A late generator. During Lanecast's three series, the machine's CPUs waited 42, 13 and 2 s for the host.

- **The goal of three times the best durable rate is missed:** 2.5 times by the manual's definition, and 2.5 to 3.2 times by the most that each acknowledged in the same repetition. Only with a p99 of at most 150 ms is it 3.3, on this coarse scale of rates.
- Lanecast has the lowest p99 at 50,000 tx/s, by 30 ms.
- NATS reaches twice what the first comparison showed, on 3 cores. Its limit is thus not the CPU, and other batches might raise it; they were not searched.
- TigerBeetle was not run again: Debian and conda-forge have no package of its server, and its own packages on PyPI and npm are clients.

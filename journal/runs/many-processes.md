# Many processes on one machine

A 32-core AMD EPYC virtual machine that ran nothing else, commit `6888806`, default settings and emulated regions. Its host took up
to 4.4 cores in the first of the three runs, and up to 1.1 in the others. No run had a violation or an unanswered posting.
A figure marked * is only diagnostic, because the load generator missed its schedule.

## 120 replicas

```sh
lanecast bench workloads/fanout-120.toml --rate-scale 0.15 --report report.json
```

The replicas [forward](../../docs/fan-out.md) to each other, and one pauses for 3 s. **The workload's 400,000 tx/s are not reached.** Its goals
are a replica lag p99 of 120 ms and a delivery gap of 150 ms.

| Offered per second | Acknowledged per second | Replica lag p99, ms | Delivery gap in the pause, ms | Cores | Bytes across regions per posting of 250 |
|---|---|---|---|---|---|
| 20,000 | 19,911 | 120*, 74, 74 | 153, 112, 116 | 22 | 852 |
| 60,000 | 59,633 | 168*, 130*, 119* | 158, 162, 159 | 24 to 26 | 628 |
| 100,000; one run | 99,403 | 214* | 287 | 27 | 580 |
| 160,000; one run | 158,274 | 1,086* | 813 | 28 | 606 |
| 400,000; one run | 173,711 | 32,883* | 1,558 | 30 | 1,473 |

Loopback TCP costs 0.5 ns per byte, so copies alone would limit 120 replicas on 32 cores to about 2 million tx/s (derived). The
actual limit is the work per round: the processes take 22 cores at 20,000 tx/s. With six replicas at 400,000 tx/s, 535 bytes
cross regions per posting. Marks and heartbeats add the rest at low rates.

## 10, 100 and 1,000 processes

```sh
lanecast bench workloads/fleet-1000.toml --report report.json
```

Each fleet has 256 lanes and orders 10,000 tx/s while a leader pauses for 300 ms. The 1,000 processes saturate the machine, so
they close fewer rounds, and their message rates are lower than on separate machines. A fleet of 1,000 with 96 lane nodes and 120
replicas did not become ready within 120 s, on an earlier commit.

| Processes | Lane nodes, gateways, aggregators, replicas, relays | Worst-region p99, ms | Delivery gap in the pause, ms | Cores |
|---|---|---|---|---|
| 10, with one gateway and aggregator in east | 3, 1, 1, 3, 2 | 223, 222, 222 | 64, 57, 57 | 3 |
| 100 | 18, 6, 12, 12, 52 | 75, 74, 73 | 98, 100, 95 | 13 |
| 1,000 | 48, 12, 18, 24, 898 | 2,611*, 639*, 746* | 1,548, 364, 338 | 24 to 27 |

The first run of 1,000 had a gap of 5.2 s outside the pause. The plot shows the third run: the mean of each role's messages
and sockets from the report's `role_load`, and its largest resident memory. Most of that memory is written at start-up, and the
nodes of one machine share 16 GiB for it.

![Messages, sockets and memory per node](role-load.svg)

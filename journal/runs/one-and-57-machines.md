# One machine and 57 machines, up to commit `bdfa868`

All figures use default settings: fsync, mutual TLS, deduplication and the ledger are on, each lane
has three members in three regions, IDs and memos are random, and banks and accounts are skewed. Round
trips are 30, 50 and 80 ms, so the physical limit of an acknowledgement in the west region is 50 ms.
Load is open loop, and latency runs from the time a posting was due. Every transaction is checked, unless
a run says otherwise. [Workloads](../../docs/workloads.md) defines the report's fields.

## One machine, 1 million transactions per second

```sh
lanecast bench workloads/peak.toml --rate-scale 0.667 --report report.json
```

Nine lane nodes, 64 lanes, six replicas, 900 banks and 10 million accounts, for 20 s. All processes
share a 32-core AMD EPYC virtual machine and its one disk, and the regional delays are emulated. No run on this
machine had a violation or an unanswered posting. Six runs of commit `aa6a365`, by the CPU time that the host withheld:

| Withheld cores | Acknowledged per second | West ack p50, ms | p99, ms | Result p99, ms | Replica lag p99, ms | Cores |
|---|---|---|---|---|---|---|
| Under 0.1 | 997,238 | 68 | 80 | 88 | 73 | 23.1 |
| Under 0.1 | 997,786 | 69 | 81 | 89 | 75 | 22.4 |
| 0.4 | 997,227 | 71 | 93 | 129 | 102 | 23.0 |
| 0.4 | 997,533 | 72 | 106 | 115 | 136 | 23.4 |
| 0.6 | 996,259 | 72 | 105 | 114 | 198 | 23.2 |
| 1.5; diagnostic, since the generator was late | 997,269 | 81 | 128 | 173 | | 22.0 |

The cores include the clients (5.5) and the link emulator (1.0). A run writes about 18 GB, at 900 MB/s. On some hosts,
the p99 rises to seconds after 14 GB or more; the likely cause is the host's disk.

| Other load | Runs | Acknowledged per second | Worst-region p99, ms | Cores |
|---|---|---|---|---|
| `peak.toml` at the full 1.5 million per second | 1 | 1,495,924 | 104 | 22.2 |
| `idle.toml`, which writes 620 to 640 kB/s | 3 | 100 | 76, 70, 72 | 2.1, 1.9, 1.8 |

## Faults on one machine

The same kind of machine. The `peak-` workloads ran with `--rate-scale 0.667`. Each figure is one run, in milliseconds, and each
p99 is the worst region's.

| Workload | Delivery gap | p99 of the 5 s from the fault | Other |
|---|---|---|---|
| `peak-pause-east.toml` | 85, 86, 97, 98 | 178, 160, 173, 165 | |
| `peak-pause-central.toml` | 104, 113, 98, 106 | 140, 142, 134, 141 | |
| `peak-pause-west.toml` | 89, 92, 92, 94 | 169 (late generator), 142, 152, 165 | |
| `peak-kill.toml` | 114 | 141 | The p99 from the node's return is 153 |
| `peak-dead-follower.toml` | 92 | 133 | Unaffected lanes have a p99 of 74, against a healthy 79 |
| `peak-slow-leader.toml` | 200 | 159 | 95 against 92. All links pass through the emulator. |
| `five-member-pause.toml` | 72, 70, 70 | 127 (late generator), 101, 101 | |
| `rolling-restart.toml` | 168 | 179 at most | 15 nodes at 500,000 per second |
| `faults.toml --history DIR` | 110, when a region is isolated | 316 at most | Six kinds of fault |

## Interfaces

One client against `lanecast local start` on the same kind of machine, with 250-byte transactions. Rates are the worst of
three runs, and times the median. [Client](../../docs/client.md), [HTTP](../../docs/http.md) and [files](../../docs/benchmarks.md#method) have the commands.

| Interface | One transaction, ms | Large input | Per second |
|---|---|---|---|
| Rust `Client` | 58 | 1 million | 664,000 |
| Rust pipeline | 56 | 1 million | 638,000 |
| Rust look-up of final IDs | 1 | 1 million | 101,000, the default [limit](../../docs/limits.md) |
| HTTP | 48, with 256 in flight | 32 batches of 1,000 in flight | 436,000 |
| `submit`, CSV | 163, with the start of the process | 200,000 | 273,000 |
| `submit`, JSON Lines | 133, likewise | 200,000 | 287,000 |
| `export`, CSV | 122, likewise | 200,000 | 285,000 |
| Python `Client` | 60 | 200,000 | 124,000 |
| Python `AsyncClient` | 72 | 200,000 | 149,000 |
| Python subscription | 2 | 200,000 | 150,000 |

## Fairness

`workloads/fairness.toml` for 10 s, with default limits. One bank adds 120,000 tx/s to 400,000, which is below the capacity.
The other banks' worst-region p99 was 93, 75 and 75 ms with it, and 99, 74 and 74 ms in alternating runs without it.
A flood above the capacity needs [configured limits](../../docs/limits.md).

## Separate machines

57 virtual machines with 4 AMD EPYC cores each, in three regions with the round trips set in the
network: 33 lane nodes, which are also the gateways, 6 aggregators, 6 replicas and 12 load machines.
The commit is `1c64c8f`, with 64 lanes, 900 banks and 10 million accounts.

```sh
lanecast init --dir cluster --lane-node-count 33 --aggregator-count 6 --bank-count 900 --rtt-ms ... --addresses ...
lanecast bench workloads/peak.toml --cluster cluster/cluster.toml --part I/12 --sums ...
```

Transactions are [checked by sums](../../docs/workloads.md#checking-by-sums). The roles went to the
best 57 of 66 machines, by measured receive rate and jitter. Their network runs through tunnels on
their own cores, and their hosts are shared, so speeds vary between machines and runs. It sets these
limits:

| Limit | Measured |
|---|---|
| One machine receives | 255 to 510 MB/s, with 2, 4 or 8 cores. A replica needs 405 MB/s at 1.5 million per second. |
| One connection carries | 70 to 175 MB/s within a region, and 20 to 40 MB/s at 80 ms |
| Round trip within a region | 2 to 4 ms when idle; commonly 5 to 25 ms at 1.5 million per second |

### 1.5 million transactions per second

Three consecutive runs of 20 s, without a violation or an unanswered posting. The rate is
acknowledged, but p99 is far above the 85 ms that is the goal, and most replicas fall behind.

| Run | Acknowledged per second | Ack p50, ms: central, east, west | Ack p99, ms | Applied per second, slowest to fastest replica | Leader changes |
|---|---|---|---|---|---|
| 1* | 1,493,320 | 80, 80, 107 | 256, 193, 209 | 1.22 to 1.48 million | 21 |
| 2* | 1,493,296 | 74, 77, 103 | 129, 155, 205 | 1.20 to 1.49 million | 18 |
| 3 | 1,493,327 | 78, 84, 102 | 142, 207, 179 | 0.95 to 1.50 million | 22 |

\* One of the 12 generators missed its schedule, so these latencies are only diagnostic.

### A lane node paused for 300 ms

The node leads two lanes, follows four and is a gateway. One run of 10 s per row, none with a
violation. The goal is a delivery gap of 150 ms. The failure timeout rises with this network's jitter,
and the delivery gaps also include stalls of a replica's link at other times.

| Postings per second | Paused region | Longest gap in acknowledgements, ms | Longest delivery gap, ms | Worst-region p99, ms |
|---|---|---|---|---|
| 1,500,000 | east | 191 | 805 | 295 |
| | central | 342 | 715 | 334 |
| | west* | 252 | 666 | 499 |
| 750,000 | east | 188 | 296 | 188 |
| | central | 258 | 263 | 270 |
| | west | 133 | 511 | 187 |

At 750,000 per second all replicas keep up, and the west region's p50 is 84 to 86 ms.

### 3 million transactions per second

One run: a ramp of 5 s, then 60 s at the full rate, with `init --spread-followers` and
`wait_for_results = false`, because no replica can receive 810 MB/s. The rate was not held.

| | |
|---|---|
| Acknowledged | About 2.8 million per second, estimated from the generators' progress lines. The rest followed in about 30 s. |
| The shortfall | Nearly all of it is the busiest bank, which needs 92 MB/s on one connection and got half of that. |
| Applied during the load | 0.57 to 1.17 million per second. The slowest replica reached the head about 150 s after the load. |
| Check | Incomplete. All six replicas applied the same 187,497,873 transactions, but seven generators were stopped before they wrote their reports, so the answers were not compared with them. |

## Faults on separate machines

Nine lane nodes and three replicas on 2-core virtual machines, and one 4-core load machine per region,
with the round trips set in the network. The load was 52,000 transactions per second for 610 s, from
900 banks, with [`bench --part`](../../docs/workloads.md#on-several-machines). One run:

| | |
|---|---|
| Faults | 13 power losses, 10 pauses, 14 partitions (4 one-way, 4 of a whole region), and one data directory deleted |
| Postings | 31,716,636 submitted, all acknowledged, no violation |
| Longest gap in acknowledgements | 3.0 s, when a node paused while the emptied node was still a learner, so that some lanes had no majority; 4.3 s in a region that was cut off for 4 s |
| Ack p50 | 143 to 183 ms by region. The machines were near their CPU limit, which includes their network tunnels. |
| Leader changes | 1,581, many of them after false suspicions |

[Storage](../../docs/storage.md), the [ID index](../../docs/storage.md#id-index) and the [ledger](../../docs/ledger.md) have their own figures.

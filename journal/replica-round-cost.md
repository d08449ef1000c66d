# What a replica costs per round, and its priority

## Problem

`fanout-120.toml` must hold 400,000 tx/s on 32 cores with a lag p99 of 150 ms, and [had 2,349](tail-shards.md#120-replicas-on-one-machine-still-missed). On separate machines a packet costs [about 120 µs](fleet-layouts.md).

## Counts

An apply-only replica without readers, in a region of 40 with 64 lanes, per round of 8 ms at 400,000 tx/s. The counts follow from the code.

| | Before | Now |
|---|--:|--:|
| Feed packets received; sent, on average | 7; 9 | 3.5; 4.5 |
| Packets of hashes received; sent | 2; 2 | 0.16; 0.16 |
| Summaries; their slots | 2; 128 | 2; 0 |
| Zstandard frames | 64 | 0 |
| Bytes of the ledger that are verified, at a million accounts | 256 KiB | 64 KiB |
| Entries; transfers | 64; 3,200 | The same |
| Bytes of operations received | About 45 KB | 102 KB |

**Roofline.** The other processes take 11 cores, and a load generator keeps its schedule only below about 27 in all. That leaves 1.05 ms per replica and round. The six full replicas and the 24 of shards need an
estimated 7 cores, so an apply-only one has 0.8 ms. Its floor is about 0.4: 3,200 transfers at the [78 to 90 ns of a catch-up](tail-shards.md#no-thread-for-receiving), and ten packets at an assumed 12 µs.

## Measurements

A quiet 32-vCPU AMD EPYC, data in memory, the workload cut to 10 s, one run each, all with a late generator. The new build has the changes above and the priority below, with all replicas polling hashes unless they had readers. Latencies are west's, in ms.

| Build | Shortest time between a replica's steps | Acknowledgement p50; p99 | Result p99 | Cores: replicas; all |
|---|--:|---|--:|---|
| `7601c1c2` | 4 ms | No report within 45 s | | |
| New | **4 ms** | Not recorded; no leader change, longest gap 1,039 | | 19.3; 29.8 |
| New | 8 ms | 126; 192 | 221 | 20.1; 30.7 |
| New | 16 ms | 115; 159 | 197 | 18.9; 30.0 |

The rate is held and checked without a violation. **The lag is still missed:** the machine is saturated, and the acknowledgements alone exceed 150 ms. No change was timed by itself.
The replicas' own lag was not recorded. The final code, in which the full replica reads from the shards and replicas with whole lanes always subscribe to hashes, was not measured on this workload.

## Wrong guess: that the cost is per round

Replicas took 19 cores at every rate because they take what the machine has left. A quarter of the steps saves nothing, so the remainder is per entry and per transfer: 390 ns per transfer on average, against 85 in a catch-up.

- Twelve replicas on four cores of a Xeon at 300,000 tx/s, before the changes: the ledger 15%, Zstandard 10% on the replica's thread, the kernel 13%, copies 4%, the block check 3%, and no other symbol above 3%.
- 120 replicas on an overloaded Xeon, after them: the kernel 24%, the choice of sources 5%, the feed server and the forwarder 4%, the ledger 4%, copies 3%. No symbol exceeds 3.2%.

The costly symbols are those that touch memory first: the allocator's free lists, reference counts, a lane's state, an account. Each replica has 16 MB of accounts and its caches of entries, and four share a vCPU. That the misses
are the cause is an inference; no hardware counters were read. What could remove a third is **one message and one allocation per stripe and round**, with the lanes' state in arrays. It changes the feed's format, and was not built.
Idle links are still never closed.

## The priority

Beside a lane node, a replica ran at nice 10, so that a replay would not delay acknowledgements. On a saturated machine [its results starved](transaction-cost.md#together).

| Option | Verdict |
|---|---|
| Nice 0 throughout | Gives a replay as much weight as a lane |
| Switch one thread between priorities | An unprivileged thread cannot raise its priority again |
| Limit a replay to a multiple of the order's rate | A day of a nearly idle order would take hours |
| A thread of low priority for every step that is behind | A replica that falls behind on a saturated machine never returns |
| **That thread, while the backlog shrinks by a quarter of the elapsed time** | Chosen. Snapshots are also written at the low priority. |

The same machine, one run each; west's latencies in ms.

| Workload | Build | Acknowledgement p99 | Result p99 | Longest gap | Replicas' cores |
|---|---|--:|--:|--:|--:|
| `peak.toml`, 7 s, late generator | `7601c1c2` | 116 | 871 | 101 | 4.1 |
| | New | 121 | **142** | 50 | 4.5 |
| `lagging-replicas.toml`, 15 s | `7601c1c2` | 74 | | 61 | 4.5 |
| | New | Not recorded | | 62 | 3.9 |

The healthy replicas' lag p99 in that workload was 71 and 73 ms. The acknowledgements' p99 during the recovery was not recorded.

## The full replica reads from the shards

On 180 machines, feeds were 55 of the 88 MB/s that a lane machine sent: each entry went whole to its shard, and again to the full replica. The first full replica now reads each lane from the root of its shard, whose replicas then
send as much as they receive. A second one stays with the members, or those replicas would send half as much again. A full replica that falls behind their caches returns to the members, so the saving depends on its keeping up.

## 1,000 simulated nodes

`thousand_nodes_deliver_while_one_of_each_kind_fails` has 36 lane nodes, 120 full, 456 apply-only and 24 shard replicas, 310 relays, 24 gateways and 30 aggregators. Eight nodes lose power at once, among them a leader and
roots of trees. The longest gap of any other replica was 226 ms, and all 600 ended with equal hashes. The load is light: 380 transactions in 3.2 simulated seconds. That took 77 s of CPU time and 1.4 GB, in the dev profile on a busy machine.

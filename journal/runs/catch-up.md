# Catch-up on separate machines

One replica is killed for 10 minutes under load, with history discarded. The goal is stated for 1.5 million tx/s,
which the replicas of these machines [cannot follow](#why-not-15-million). This is one run at 1.2 million.

| Goal | Measured | Met |
|---|---|---|
| 1.5 million tx/s | 1.2 million offered; 857,959,529 postings, all acknowledged, no violation | No |
| Rejoin within 30 s | 80 s, the last 20 s of them after the load | No |
| The same state | Equal chain hash and state digest on all four replicas, at position 857,960,439 | Yes |
| No peer grows by 256 MiB on the replica's account | At most 74 MiB from its return to the end of the load; see [Memory](#memory) for the outage | Yes |
| A retry from the first minute gets its original answer | All 6,286 retries, 63 of them of refused postings | Yes |
| Level memory and p99 | Lane nodes grow by 22 MiB per minute. The median p99 of a minute ranges from 156 ms to 14 s. | No |

![Memory, disk, acknowledgement latency and replica lag over the run](catch-up.svg)

## Method

55 virtual machines with 4 cores each, in three regions with round trips of 30, 50 and 80 ms: 36 lane nodes,
6 aggregators, 4 replicas and 9 load machines. The replicas have the machines that received the most over plain TCP.
The network runs through tunnels on the machines' own cores, and the hosts are shared, so speeds vary between machines
and runs. The binary is `389a562` with the changes of `46b4f75` and `ec0598c`. Settings are the defaults, except `history`.

```sh
lanecast init --dir cluster --lane-node-count 36 --replica-count 4 --aggregator-count 6 --bank-count 900 \
  --history discard --rtt-ms ... --addresses ...
lanecast bench workload.toml --cluster cluster/cluster.toml --part I/9 --sums ...
```

```toml
seed = 5
traffic = { account_count = 10000000, retry_ratio = 0.001, retry_delay_ms = [100, 5000] }
phases = [{ duration_s = 10, rate = 0, end_rate = 1200000 }, { duration_s = 710, rate = 1200000 }]
```

| Time | Step |
|---|---|
| 0 s | Nine banks read their first postings, with positions and results, with `lanecast tail` |
| 60 s | `replica-east-2` gets SIGKILL |
| 660 s | It is started on its data directory |
| 712 s | The nine banks pass those postings to `lanecast submit` |

Every transaction is [checked by sums](../../docs/workloads.md#checking-by-sums). Resident memory and directory sizes
are sampled each second. A replica's lag is the time since as many postings were acknowledged as its trace holds.

## The return

| Since the start of the process | |
|---|---|
| 1.4 s | It requests a fresh snapshot |
| 3.3 s | No peer is within 1 s of the head any more, so it downloads the periodic snapshot of 160 MB |
| 5.0 s | It has restored that, and is 45 s behind |
| 60 s | The load ends. It has replayed 1.6 million tx/s, and is 25 s behind. |
| 80 s | It is at the head |

The current version also takes a fresh snapshot on a [peer that is up to 10 s behind](../../docs/recovery-internals.md#replica-catch-up). That has
not been measured on separate machines. In a short run on the same machines and at the same rate, a replica that had been
down for 12 s was 3.9 s behind the load's schedule after 5 s, and less than 1 s after 14 s.

## Memory

| Growth of resident memory, MiB: median, maximum | During the outage | In the 60 s after it |
|---|---|---|
| East lane nodes, which feed the stopped replica | 221, 295 | 35, 74 |
| Central lane nodes | 222, 260 | 38, 62 |
| West lane nodes | 223, 274 | 37, 62 |
| The other replicas | 32, 62 | 0, 0 |
| Aggregators | 0, 0 | 0, 0 |

Lane nodes grow alike whether or not they feed the stopped replica. The [ID index's](../../docs/storage.md#id-index) filters, at 3 bytes per
ID, explain 161 to 193 MiB of the outage's growth (derived). No run without the outage was made. The largest lane node
reached 699 MiB, and the largest replica 647 MiB.

## Disk

Trimming kept up, and the stopped replica held nothing back. From 200 s on, each lane node's log stayed between 1.4 and
4.7 GiB. The ID indexes reached 99 GB in all, and 3.2 GiB on the largest node.

## Latency

The generators' own p99 lag was up to 11.9 ms, so these figures are only diagnostic. The median second has a p50 of 98 ms.
There were 1,706 leader changes.

| Minute | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 | 12 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Median of each second's ack p99, ms | 156 | 187 | 220 | 454 | 750 | 346 | 214 | 236 | 179 | 161 | 778 | 14,254 |

The p99 follows the hosts' steal time. Its median is 8.6 s in the nine intervals of 10 s in which some lane node lost a core
or more, and 224 ms in the other 63. The last rise began about 5 s before the replica returned, and one east lane node then lost
1.2 to 1.8 cores until the end. The run cannot show how much the replay added.

The three running replicas had a median lag of 0.5, 0.7 and 1.4 s. One fell 7 s behind, and itself restored a snapshot once.

## Why not 1.5 million

At that rate a replica needs 390 MB/s: 30 to 37 MB/s from each of the 12 lane nodes of its region.

| Plain TCP into one machine, from 12 others | In all, MB/s | From the slowest, MB/s |
|---|---|---|
| Idle; 57 machines | 247 to 588 | |
| Idle; the four replicas among them | 447 to 588 | |
| From lane nodes under a load of 1.5 million tx/s; three replica machines of another such fleet | 434 to 468 | 18 to 27 |

In a short run at 1.5 million, the three running replicas were 5 to 9 s behind after 30 s, and the lag was still rising.

# Component runs up to commit `bdfa868`

[Benchmarks](../../docs/benchmarks.md#components) summarizes the figures that still hold.

## Write-ahead log

```
cargo run --release -p lanecast-storage --example wal_benchmark -- DIRECTORY TRANSACTIONS_PER_ENTRY ROUND_COUNT
```

Nine writers on one disk each sync 21 entries every 5 ms. Hardware: a 32-core AMD EPYC virtual
machine with a virtio disk and ext4 without a journal, busy with other work. Ranges are over three
runs; the idle row is one run.

| Arguments | Written in all | Sync p50 | Sync p99 | Sync max | Recovery | Uncached read of one lane |
|---|---|---|---|---|---|---|
| `90 600` | 876 MB/s | 1.9 to 2.2 ms | 2.8 to 3.3 ms | 4 to 8 ms | 3.0 GB/s | 510 to 630 MB/s |
| `133 480` | 1,295 MB/s | 2.5 ms | 3.6 to 7.3 ms | 9 to 66 ms | 2.9 to 3.3 GB/s | 640 to 730 MB/s |
| `0 1000` (idle) | 0.92 MB/s | 0.8 ms | 1.3 ms | 13 ms | 6.9M entries/s | 2.9M entries/s |

## ID index

The benchmark uses 21 lanes, batches of 48 inserts and one look-up per three inserts, and checks every answer. The figures
are from a busy 32-core AMD EPYC virtual machine with ext4. CPU includes the look-ups, the background thread and the
benchmark itself. Write amplification is bytes written per 32-byte record.

```sh
benchmark="cargo run --release -p lanecast-storage --example id_index_benchmark --"
$benchmark --record-count 10000000 --rate 333000
$benchmark --directory index --record-count 1000000000 --skip-look-ups   # 7 minutes; later runs need 41 GB
$benchmark --directory index --evict-page-cache --rate 510000
$benchmark --directory index --evict-page-cache --record-count 200000 --filter-bytes-max 0
```

`--evict-page-cache` drops the index's files from the page cache four times a second. Peak memory is the process's
resident set, without what is cached between two evictions.

| IDs | Page cache | Runs | Inserts/s | Look-ups/s | CPU per insert | Look-up call, p99 / max | Write amplification | Peak memory |
|---|---|---|---|---|---|---|---|---|
| Up to 10 million | Warm | 1 | 333,000, paced | 111,000 | 229 ns | 19 µs / 2.4 ms | 1.2 | 170 MiB |
| Up to 20 million | Warm | 1 | 9.2 million | 3.1 million | 168 ns | 9 µs / 1.2 ms | 1.5 | 224 MiB |
| 1.01 to 1.07 billion | Evicted | Worst of 3 | 509,800, paced | 169,900 | 1,031 ns | 271 µs / 17 ms | 4.5 | 3,355 MiB |
| 1 billion, for 3 s | Evicted | 1 | 3.0 million | 990,000 | 875 ns | 139 µs / 17 ms | 3.6 | 3,156 MiB |

The paced runs at a billion IDs lasted 39 s each, at a set rate of 510,000, and no insert waited for the disk. Loading that
index ran at 2.6 million inserts/s with a write amplification of 3.2. Opening it takes 8 to 13 s, to read the filters.

When the filters do not fit, the rate depends on the runs per lane and on the disk. These are three runs each on 200
million IDs in 20 to 24 runs per lane, with the page cache evicted; a billion IDs have 25 runs per lane.

| `filter_bytes_max` | Page reads per look-up | Inserts/s | Look-ups/s |
|---|---|---|---|
| Half of what the filters need | 0.09 to 0.18 | 204,000 to 440,000 | 68,000 to 147,000 |
| 0 | 20 to 23 | 4,400 to 7,300 | 1,500 to 2,400 |

```sh
cargo run --release -p lanecast-storage --example id_index_benchmark -- --record-count 20000000 --expire-half
```

Three runs on a busy 32-core AMD EPYC virtual machine with ext4 and a warm page cache:

| | Records | Disk | Filters |
|---|---|---|---|
| Before, with merges in progress | 20.0 million | 913 to 921 MiB | 57 MiB |
| After 4.8 to 10 s and 2.6 to 3.7 s of CPU | 10.0 million | 354 MiB | 29 MiB |

That speed follows the benchmark's last insert rate. An idle node reads 100,000 records/s per level.

## Ledger

A 32-core AMD EPYC virtual machine that was busy with other work; 10 million accounts, 900
banks, batches of 80 transactions of 250 bytes. The figures cover the state machine only. An interest run
uses up to four threads, and AVX-512 if the processor has it; everything else uses one core.

```sh
cargo run --release -p lanecast-ledger --example ledger_bench                   # one range per bank
cargo run --release -p lanecast-ledger --example ledger_bench -- 10000000 1000  # sparse IDs
```

| | One range per bank (3 runs) | Sparse IDs, opened one at a time (1 run) |
|---|---|---|
| Transfers, Zipf 1.0 | 10.3 to 12.2 million/s | 4.0 million/s |
| Transfers, uniform | 10.1 to 13.1 million/s | 3.2 million/s |
| Interest run | 11 to 15 ms; 21 to 24 ms on one core | 21 to 26 ms |
| Interest run, slowest of six replicas at once | 21 to 40 ms | 64 to 82 ms |
| Longest `open_accounts` | 1.4 to 7.2 ms | 881 ms, when the hash map grows |
| Digest | 0.3 µs | 0.3 µs |
| Snapshot size | 160 MB | 320 MB |

Open accounts in ranges of at least 256: such a range has one index entry, so an account takes 16 bytes.
Each account of a shorter range has its own hash map entry. An interest run takes a second pass if the
absolute balances sum to more than 2^62, and slower arithmetic for an account whose `balance × rate_ppb`
exceeds 4 × 10^18; the table includes neither.

## Log growth, restart and trimming

These are single runs on a 32-core AMD EPYC virtual machine with a virtio disk, which was busy with other work.

**Idle growth.** `workloads/idle.toml` with `duration_s = 600` has 64 lanes, 9 lane nodes, 6 replicas and 100 tx/s,
with the default settings. `lanecast bench` reports 1,605 `disk_bytes_per_tx`, which is 161 kB/s over all nodes.
The disk was full for about 20 s of that run.

| After 600 s | MB |
|---|---|
| Write-ahead logs, of which three copies of the transactions are 45 | 72 |
| ID indexes, varying from 8 to 28 with their merges | 24 |
| Replicas | 2 |

**Restart.** One node with 21 one-member lanes takes 100,000 tx/s and is killed four times. The times are those of
its log line `lanes recovered`.

| History | 10 s, 0.3 GB | 20 s, 0.5 GB | 40 s, 1.1 GB | 80 s, 2.1 GB |
|---|---|---|---|---|
| Default settings | 0.39 s | 0.69 s | 0.79 s | 0.65 s |
| `checkpoint_interval_s = 100000` | 0.33 s | 0.55 s | 0.70 s | 1.07 s |

**Trimming.** At 80,000 tx/s on three nodes, with `"discard"`, `log_retention_s = 2`, `snapshot_interval_s = 3` and
`checkpoint_interval_s = 2`, a node's log stayed between 536 and 853 MiB from 40 s to the end of a 100 s run.

## Snapshots and catch-up

A 32-core AMD EPYC virtual machine that was busy with other work, 10 million accounts (160 MB); one run each.

```sh
cargo run --release -p lanecast-ledger --example ledger_bench
lanecast bench workloads/laggard.toml --report report.json
lanecast bench workloads/laggard-region.toml --report report.json
```

| | Time |
|---|---|
| Freezing the ledger | 0.04 ms |
| Longest pause of apply for one part | 0.3 ms |
| 5,120 transfers, without and during a periodic snapshot | 0.5 ms and 1.2 ms; at most 2.1 ms |
| An interest run, without and at the start of a snapshot | 10 ms and 51 ms |
| Restoring the ledger from memory | 0.45 s |

Catch-up after 25 s away at 750,000 tx/s, on the otherwise idle machine. No run had a violation. In those marked * the generator
was late, so their latencies are only diagnostic.

| Workload | Cores withheld by the host | Catch-up, s | Ack p99, ms: healthy, from the return | Leader changes |
|---|---|---|---|---|
| `laggard.toml`: one replica | 0 | 4.6 | 80, 84 | 0 |
| | 0.9 | 4.0 | 121, 122 | 7 |
| | 3.1* | 6.8 | 126, 306 | 0 |
| `laggard-region.toml`: both of a region | 0 | 4.8 | 1,026 because of a stall outside the catch-up, 76 | 0 |
| | 2.3* | 7.8 | 126, 133 | 7 |
| | 3.0* | 7.7 | 137, 145 | 15 |

## Archive

The range of three runs on a virtualized 32-core AMD EPYC that other work kept busy, with 250-byte
transfers over 10 million accounts. The S3 server was SeaweedFS 4.18 on loopback, without TLS.

| | Directory, 4.1 million transactions | S3, 1.6 million transactions |
|---|---|---|
| Writing, without a cluster | 3.1 to 3.9 million tx/s (810 to 1,000 MB/s) | 1.2 to 1.5 million tx/s (300 to 380 MB/s) |
| `verify`, from the page cache | 4.8 to 8.3 million tx/s | 2.4 to 3.2 million tx/s |
| `verify`, from the disk, one run | 2.6 million tx/s | |

```sh
cargo run --release -p lanecast-archive --example archive_benchmark -- URL   # for S3: --block-count 96
time lanecast verify URL
```

The archive takes 259 bytes per transaction, and is not compressed.

## Client

CPU time of the one thread that runs the pipelines, with 250-byte transactions over TLS to mock
gateways on loopback that answer at once. The machine is a virtualized AMD EPYC with other work
running (load average 10 to 16); each range covers three runs. The command is
`cargo bench -p lanecast-client --bench pipelines -- CLIENTS RATE INTERVAL_MS`.

| Clients | tx/s | Flush interval | Flushes/s | Cores |
|---|---|---|---|---|
| 1 | 1,000,000 | 1 ms | 1,000 | 0.28 to 0.31 |
| 300 | 333,000 | 50 ms | 6,000 | 0.31 to 0.41 |
| 300 | 333,000 | 20 ms | 15,000 | 0.51 to 0.73 |
| 300 | 333,000 | 10 ms | 30,000 | 0.91 to 0.98 |

## Overload

| Load | Simulated, 10 MB/s into a lane node | Real processes, 16 MB/s into each lane node |
|---|---|---|
| Three times the capacity for 30 s | 42% of the capacity in the first second, 73% in the next, then at least 90% | 85% in the first 5 s, then at least 91%; no `unknown` (the worse of two runs) |
| A 2 s stall at 80% of the capacity | The backlog drains in 14 s | The backlog drains within 16 s |

The commands are `cargo test -p lanecast-simulator --test scenarios -- --include-ignored --nocapture overload::`
and `cargo test -p lanecast --test cluster -- --ignored --nocapture capacity::`, on a virtualized AMD EPYC.

- These tests limit bandwidth. `capacity_benchmark::` instead puts all nodes on one CPU. It needs an idle machine,
  has failed on a busy one, and is not part of CI. In one idle run each, the stall drained within 16 s at a capacity of
  11,003/s. Three times a capacity of 8,606/s gave 63 to 149% of it per 5 s, and 0.3% of the calls were `unknown`.
- A full gateway refuses the banks above their fair share, and stops reading a client that ignores `busy`.
  The other banks wait in its queue, unless [limits per bank](../../docs/limits.md) keep the load below the capacity.

## Checks

Synthetic clean traces in the page cache, three runs each, on a busy 32-core AMD EPYC virtual
machine. The replicas' traces are hard links to one file. Memory includes the attempts, at 56 bytes
each. CSV histories are not measured.

| Transactions | Replicas | Time | Peak memory |
|---|---|---|---|
| 30 million | 6 | 1.8 to 3.3 s | 3.2 GiB |
| 8 million | 120 | 1.1 to 1.2 s | 1.0 GiB |

```sh
cargo run --release -p lanecast-checker --example measure_checker -- 30000000 6
```

A part holds 40 bytes per call from the start, and 4 more during the check. It uses no disk. Without `--sums`, every
part reads the whole order on one thread. Measured once each, on a virtualized AMD EPYC with 32 cores and a load average of about 27:

| Run | Check, per part | Peak RSS, per part |
|---|---|---|
| Loopback: 3 lane nodes, 3 replicas, 12 lanes, 90 banks, 3 parts; 3 million postings of 250 bytes in 30 s | 1.9 to 2.4 s | 155 to 207 MiB |
| Synthetic, without a network: 60 million transactions, 1 part of 3 | 6.9 s | 844 MiB |
| Synthetic, without a network: 1 billion transactions, 1 part of 12 | 54 s | 3,501 MiB |

The synthetic rows come from `cargo run --release -p lanecast-testbed --example measure_stream_check -- COUNT PARTS`.

Extrapolated, a billion transactions on a cluster need 44 GB of memory over all parts, and each part reads about
250 GB: 13 minutes at the loopback run's 1.3 million per second, if its network and its replica sustain 2.6 Gbit/s.
A bank is never split, so the part with the busiest one may need more than an equal share of the memory. A replica
serves at most 8 of the operator's tails. The partial report of the 30 s run has 0.3 MB, and its size is proportional
to the duration.

# Batch compression: not adopted

## Problem

A transaction of 257 bytes is written to three disks and, after its batch is formed, crosses eight TLS hops: to two
followers and six replicas. At the peak the shared disk and the CPU are both scarce. A leader could compress each batch
once, but three members (to index the IDs) and every replica would have to decompress it.

## Measurement

`examples/measure_compression.rs` of `testbed` is in `526ba0f`, and was removed with its dependencies. It builds 2,000
batches of 78 postings (20 kB: one lane and round at 1 million tx/s) from the load generator's skewed banks of one region,
and checks each round trip. Times are CPU per transaction on a busy 32-core AMD EPYC virtual machine: the median of three
runs, whose fastest was up to 39% lower. `lz4_flex` ran without its safe modes, and zstd with reused contexts.

| Codec | `text`: bytes | Ratio | Compress, ns | Decompress, ns | `random`: bytes | Ratio | Compress, ns | Decompress, ns |
|---|---|---|---|---|---|---|---|---|
| lz4 | 140.0 | 1.84 | 505 | 97 | 249.6 | 1.03 | 260 | 41 |
| zstd −5 | 141.2 | 1.82 | 624 | 206 | 248.2 | 1.04 | 282 | 82 |
| zstd −1 | 126.7 | 2.03 | 786 | 249 | 240.0 | 1.07 | 584 | 94 |
| zstd 1 | 98.1 | 2.62 | 930 | 371 | 240.3 | 1.07 | 900 | 92 |
| zstd 3 | 97.6 | 2.63 | 1,386 | 390 | 239.7 | 1.07 | 1,502 | 101 |

One hop of an uncompressed batch (AES-128-GCM and loopback TCP, both ends) took 210 ns per transaction.

## Overall, by calculation

At 1 million tx/s with six replicas, 1,000 ns per transaction is one core. The cost is one compression and nine
decompressions. The saving is the removed share of eight hops (1.68 cores) and of the log writers (0.9 cores, from
`peak-load.md`). It is an upper bound, since it treats their cost per message and per sync as a cost per byte.

| Memos, codec | Cost, cores | Saving, cores | Net, cores | Log writes, MB/s | Eight hops, MB/s |
|---|---|---|---|---|---|
| Uncompressed | | | | 771 | 2,056 |
| `text`, lz4 | 1.38 | 1.17 | +0.2 | 420 | 1,120 |
| `text`, zstd 1 | 4.27 | 1.60 | +2.7 | 294 | 785 |
| `random`, lz4, sent uncompressed after the attempt | 0.26 | 0 | +0.26 | 771 | 2,056 |

lz4 would also add 39 µs to closing a batch, and 8 µs to applying it.

## Decision

Batches stay uncompressed. No codec saves CPU, even on text, and none saves more than 7% of the bytes of random memos.

It is a trade rather than a loss: with `text` memos, lz4 removes 45% of the log and network bytes for at least 0.2 cores.
That would pay where the disk or the replicas' network is the limit. The attempt on incompressible data could be made
nearly free by trying only one batch in 64 after a poor ratio. Neither was built or measured end to end.

The generator's text has only 16 phrases between random digits, so real remittance text may compress less. Dictionaries
and the C implementation of lz4 were not tried.

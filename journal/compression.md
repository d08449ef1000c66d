# Batch compression

## Problem

A transaction of 257 bytes is written to three disks and crosses one hop per follower and replica. At 1.5 million tx/s a replica
receives 390 MB/s, and small machines' links carried 306 MB/s. Lagging replicas need twice the stream.

Compression was first rejected (`526ba0f`), because no codec saves CPU on one machine. That was the wrong criterion: on separate machines,
links and disks are the limit.

## The codec

`examples/measure_compression.rs` of `testbed` is in `d351693`. It builds batches of 188 postings (48 kB: one lane and round at 1.5 million
tx/s). Times are CPU per transaction on a busy 32-core AMD EPYC virtual machine, over two runs. `lz4_flex` was 1.0.1.

| Codec | `text`: bytes of 257 | MB/s at 1.5 million | Compress, ns | Decompress, ns | `random`: bytes |
|---|---|---|---|---|---|
| lz4 | 137.3 | 206 | 647 to 680 | 275 to 277 | 249.4 |
| zstd −5 | 136.1 | 204 | 608 to 651 | 225 to 236 | 247.7 |
| zstd −1 | 124.3 | 186 | 769 to 835 | 237 to 259 | 239.6 |
| **zstd 1** | **95.7** | **144** | 699 to 977 | 222 to 347 | 239.9 |
| zstd 2 | 96.7 | 145 | 945 to 1,024 | 308 to 353 | 239.7 |
| zstd 3 | 95.6 | 143 | 1,198 to 1,315 | 295 to 354 | 239.4 |

Level 1 is the first that entropy-codes literals, and the only cheap one that leaves a 300 MB/s link room to replay a backlog as fast as it
arose. Smaller hash tables and other match lengths cost 3 to 59 bytes and saved no time. In `526ba0f`, with 20 kB batches, lz4
decompressed in 97 ns. The generator's text has 16 phrases between random digits, so real text may compress less. Dictionaries were not tried.

## Where the work runs

| Work | Thread | Why |
|---|---|---|
| Compression and one test decompression | The leader's consensus thread | The append waits for it on any thread. A worker would need an entry that is sealed but not appended, across changes of term. |
| Decompression for the ID index | Each member's ID thread, after the commit | Followers verify only checksums before they sync. |
| Decompression to apply | The replica's thread and two helpers, up to 6 MiB ahead | At the peak it is 0.5 cores, beside 0.5 to 0.6 on the replica's thread (derived). |

The first version split each step between three helpers and waited for them, which gained little. On four busy cores, with a backlog and a
loop of 375 ns per transaction in place of applying (three runs each):

| Decompression | Million tx/s |
|---|---|
| None | 2.55 to 2.63 |
| On the replica's thread | 1.47 to 1.67 |
| Three helpers, while that thread waits (`2241148`) | 1.52 to 1.77 |
| **Two helpers that work ahead; that thread takes what they have not claimed** | 2.43 to 2.45 |

A backlog's batches reach 4 MiB, or 20 ms each, which is near the failure timeout. A node therefore compresses at most 96 KiB per
millisecond of a round. The price: under CPU starvation, ticks are late, batches are large and more stay plain. A run on an overloaded
machine wrote 563 bytes per transaction instead of 370.

Caches, credit and feed budgets count stored bytes. Admission, the ID queue and each step of a replica count decompressed bytes, so a batch
of zeros cannot multiply their work.

## A flipped bit

| Option | Result |
|---|---|
| The entry's checksum over the compressed bytes, alone | A flip in the compressor's output gets a valid checksum, is acknowledged, and no replica can read it. |
| Followers decompress before they sync | Three decompressions on the commit path, and the leader's fault stops its followers |
| Test the round trip, then compute the checksum | Leaves a window between the two |
| **Compute a checksum, then test the round trip** | The test catches what precedes the checksum, and the checksum what follows it. |

## Measurements

Diagnostic, and with the first version of the helpers: one machine with a load average of 60 to 95 from other work, 900 banks, 6 to 10 s per run, on and off alternating.

| 9 lane nodes, 6 replicas, 600,000 tx/s | `text`, off | `text`, on | `random`, off | `random`, on |
|---|---|---|---|---|
| Runs | 3 | 4 | 2 | 2 |
| Disk bytes per transaction | 848 to 850 | 365 to 372 | 847 to 849 | 849 to 850 |
| Cross-region bytes per transaction | 531 to 546 | 207 to 237 | 565 to 580 | 543 to 612 |
| Lane nodes, cores | 9.0 to 10.1 | 9.1 to 11.1 | 8.9 to 9.1 | 8.4 to 9.7 |
| Replicas, cores | 1.9 to 2.0 | 2.9 to 3.5 | 1.9 to 2.0 | 1.8 to 2.1 |

Totals vary by more than 2% between equal runs, so `random` was also profiled: Zstandard had 0.02% and 0.06% of the nodes' samples.

With 3 lane nodes, 21 lanes and 3 replicas at 200,000 and 450,000 tx/s (two pairs each), `text` changed the median acknowledgement by −8 to +6 ms,
and lowered the p99 in all four pairs. With 9 lane nodes, which saturated the machine, the median was about 20 ms higher in three pairs; `random`
runs varied as much.

On 42 separate machines at 1.5 million `text` postings per second, the leaders stored 37.8% of their batches' bytes (one run).

# Batches as columns

## Problem

On 95 separate machines the order held 1.5 million tx/s, and none of one region's 40 replicas followed it. The stream is 390 MB/s. Plain TCP gave the
median machine 333 and the slowest 86. With transactions of 64 bytes, 39 replicas followed. The ledger reads only the client and 25 bytes of a transfer,
but a replica had to receive the ID and the memo too, because one checksum covered the whole batch.

## Measurements

`cargo run --release -p lanecast-testbed --example measure_columns`, on a 32-core AMD EPYC virtual machine with AVX-512 and SHA instructions, at a load
average of 50 to 80 from other work. Times are thread CPU time per transaction; ranges are over nine runs. A batch has 188 generated postings of 250 bytes with
UUIDs: one lane and round at 1.5 million tx/s. Except for apply, the input is in the CPU cache.

| | Bytes | With Zstandard 1 | Compress, ns | Decompress, ns | CRC-64, ns | BLAKE3, ns | SHA-256, ns |
|---|--:|--:|--:|--:|--:|--:|--:|
| Rows, `random` | 257 | 239.9 | 594 to 779 | 41 to 55 | 5 to 6 | 65 to 69 | 167 to 170 |
| Rows, `text` | 257 | 95.7 | 577 to 822 | 154 to 229 | 6 to 7 | 67 to 68 | 167 to 170 |
| Operations | 32 | 12.1 | 132 to 234 | 48 to 90 | 1 | 28 to 38 | 20 to 27 |
| IDs | 17 | 17.1 | 40 to 84 | 1 | 1 to 2 | 20 to 26 | 11 to 16 |
| Memos, `random` | 211 | 211.1 | 259 to 453 | 3 to 5 | 5 to 9 | 54 to 86 | 136 to 199 |
| Memos, `text` | 211 | 55.6 | 439 to 626 | 121 to 154 | 5 to 6 | 53 to 55 | 137 to 139 |

In batches of 25, `text` compresses to 105.0 bytes as rows, and to 14.2 and 65.3 as operations and memos. BLAKE3 then takes 251 to 266 ns for the three columns, because
its vector code needs several KiB. A prototype without checksums split a batch in 17 to 33 ns, and joined it in 14 to 26.

## What the first implementation cost

The same benchmark with the real types, nine runs, on a machine that was busier still. Apply reads its input from memory, uses 10 million accounts, and includes decoding and
verifying the entry. It leaves out the network and TLS. The three ledgers end with equal digests.

| Per transaction, `random` and `text`, uncompressed | Batches of 188: best; worst, ns | Batches of 25, ns |
|---|--:|--:|
| Leader: split, checksums and round trip | 48; 116 | 78; 153 |
| Join | 20; 53 | 37; 66 |
| Apply from rows, as today | 45; 100 | 58; 122 |
| Apply from all columns, joined first | 65; 171 | 109; 243 |
| **Apply from the operations alone** | **36; 103** | 58; 92 |

The last row is 10 to 28 million transfers a second on one thread, from 32 bytes each.

Real processes on four CPUs of that machine: 3 lane nodes, 6 lanes, 3 replicas, 9 banks, 120,000 tx/s for 5 s, old and new alternating. No run had a violation. The figures are diagnostic:
other work was heavy, and the one summary that was read had a late generator and two leader changes.

| Cores, three runs | `random`, rows | `random`, columns | `text`, rows | `text`, columns |
|---|---|---|---|---|
| Lane nodes | 1.47, 1.33, 1.45 | 1.48, 1.39, 1.47 | 1.40, 1.45, 1.64 | 1.35, 1.24, 1.41 |
| Replicas | 0.37, 0.36, 0.39 | 0.40, 0.40, 0.43 | 0.39, 0.44, 0.53 | 0.44, 0.44, 0.49 |

**Replicas use 10% more CPU with `random` memos, in each pair.** The wrong guess was that the ledger's denser input would pay for the join. It saves about 9 ns, and the join costs 20 to 66: it copies
every byte, where rows were used in place. The [remedy](#no-join-for-apply) is not to join for apply.
Members still join, for the ID index; they could hash the operation and the memo in sequence instead.

## The content hash stays CRC-64

The limit for a cryptographic hash was 5% of the nodes' CPU. The nodes take about 7,850 ns per transaction at 1.5 million tx/s with six replicas, fixed costs included. That was measured
on a slower Xeon, so the shares below are derived, and too low.

| Option | Passes | More CPU, ns | Share |
|---|--:|--:|--:|
| SHA-256 in place of CRC-64 | 12: two on each member, one on each replica | 1,950 | 25% |
| BLAKE3 in its place | 12 | 1,170 | 15% |
| BLAKE3 once per process, and CRC-64 in the log's writer | 9 | 870 | 11% |
| BLAKE3 only on the leader, as a second field that only an audit verifies | 1 | 105 | 1.3% |

The last one fits the limit but proves nothing: the chain hash above it is XXH3 of 64 bits. It needs a wider `ChainHash` in every mark, summary, cursor and archive block.
The wrong guess was that BLAKE3 would cost per column what it costs per batch. Three short inputs take 104 ns, and one long one 67.

## Who decides where an operation ends

| Option | Verdict |
|---|---|
| The client states the length | Changes clients, and a short length changes the result |
| The leader calls a function of the state machine, and the entry has a version number | A function that changes under the same number gives a replay from the archive other bytes than the live order got. |
| Only replicas that lack memos apply the column | A wrong split makes the two kinds differ. |
| **The state machine declares a table, the entry has the table's hash, and every replica applies only operations** | Chosen |

A table is pure by construction, its hash cannot be stale, and it can later move into the cluster file. The price is generality: it expresses a tag, a fixed size and one count.

The input of `apply_batch` is *defined* as the table applied to the whole transaction. The stored column is only a cache of that, used if the hashes are equal. That one rule covers
entries of earlier releases, the archive, lane nodes with another binary, and a second state machine on the same order. A payload with an unknown tag or a truncated operation has no memo, so the ledger
sees all of it, and its result stays `malformed_operation`. The leader's round trip also compares each operation's end, since wrong ends still join to the right rows.

The ledger with statements read IDs in `apply_batch`. It would have had to declare nothing, and a lane node that runs it would then have stored rows. Its index now gets whole transactions through `HistoryIndex::index_batch`.

## The layout

| Choice | Alternative | Why |
|---|---|---|
| One buffer: header, operations, IDs, memos | Any subset of columns | IDs and memos are useless without the client, which is in the operations. Each useful subset is then a prefix: one slice. |
| Operations are records with an empty ID | A packed column of 29 to 31 bytes | The column *is* a `Batch`: no copy, and `apply_batch` keeps its signature. |
| A batch below 1 KiB stays rows | Always columns | The header has 64 bytes. Sending such batches whole costs at most 8 MB/s with 64 lanes. |
| A column is compressed if that saves a fifth of the *batch*, unless the cluster has apply-only replicas | A fifth of the column | That would compress the operations of `random` traffic: about 200 ns on the leader and 60 on every member and replica, for 20 of 260 bytes. |
| A partial batch has its own flag in the message | Only its own type | Its test showed that an unflagged prefix can parse as rows, and so decode as a whole entry. |
| The archive keeps rows | Columns | It stores each entry's chain hash, and never recomputes it. Its readers need all bytes. |

With that threshold a `text` posting takes 104.9 bytes instead of 95.7. Compressing its operations too would give 85.0. Both are derived from the table.

## No join for apply

| Option | Verdict |
|---|---|
| Always join, on helper threads | The first implementation: 10% more CPU, and a copy of 390 MB/s that a replica without readers never uses |
| Never join before apply; each reader joins | Tails, the archiver and a trace would each join, and decompress memos on the apply thread |
| A lazy cell of rows beside the columns | Doubles the 768 MiB of recent batches on a replica with subscribers |
| **Join ahead only while something reads every batch** | Chosen |

A replica with a tail, an archive writer, a history index or a trace joins on its helper threads, as it decompresses. Any other applies the operation column in place and keeps the stored columns as its recent
batches. The first reader that arrives joins those. A join checks the columns' CRCs after it has computed the CRC of the rows, so no byte is ever without a checksum.

## Apply-only feeds

A `FeedCursor` names all columns, or the operations with a split's fingerprint. The source slices the header and the first column from the stored bytes, in constant time. Rows, which
include small batches, control records and the logs of earlier releases, and the columns of another split are sent whole. They cost bandwidth and nothing else.

| Choice | Alternative | Why |
|---|---|---|
| A partial batch is a form of `StoredBatch` | A type `PartialEntry`, as in the first implementation | Lane buffers, caches, credit and the merge would all need an enum of both. The 115 lines of that type are deleted. Three checks replace the compiler's: only a feed decodes the form, `has_valid_content` rejects it in consensus and in the log's writer, and a consumer accepts only its own selection. |
| Two selections | Also operations with IDs | Statements need memos too, so nothing would use it. |
| A forwarder refuses what it lacks with `FeedTrimmed` | A new message | The consumer already skips a source that lacks an entry. Routes avoid the case, except between a revision and a restart. |
| History streams take whole entries on every replica | The replica's selection | Their readers need IDs and memos, except for the rare repair of results. |
| A disk read takes tokens for all columns | For the bytes sent | The budget would let a backlog read 8 times as much from a member's disk. |
| With apply-only replicas, the leader compresses operations that shrink by a fifth | Only above some rate | No rate has to be estimated. The node's compression budget covers it, at 32 bytes per transaction. |

### Results

| Measurement | Result |
|---|---|
| 95 separate machines, 1.5 million tx/s of 250 bytes, one run | 37 of 38 apply-only replicas stayed within 1 s (p50 101 ms, p99 241 ms); the other had 2.5 cores stolen. None of the 6 full replicas did: they applied 1.1 to 1.36 million a second. No violation. |
| CPU time of an apply-only replica's thread for a backlog of 300,000 postings from real feeds, with TLS, decompression, a trace and 1 million accounts | 107, 149 and 191 ns each, which is 5.2 to 9.3 million a second. It is the CPU time in the second after a pause of 3 s, less that of a steady second, on 4 CPUs of the busy machine. The target of 8 million is not shown. |
| `node_with_too_little_cpu_gives_up_its_lanes`, seeds 1 to 30 | 4 exceed the p99 bound with columns, and 4 with rows. Its own seed failed on an intermediate commit, so this was checked. |

The CPU time of full replicas without the join has not been compared with rows again.

## Cost

The format adds no wait. An apply-only replica can read only from its own kind, a full forwarder or a member, and a full replica not from an apply-only one.

Not built: a lane node with `lanecast node` cannot split for another state machine, and stores rows; the table would have to be in the cluster file. Members read all columns from disk for a backlog.
A batch of 4 MiB of tiny transactions takes 5.5 MiB as columns; the log is tested with one, and processes are not, since no round admits 524,288 transactions.

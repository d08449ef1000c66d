# Batches as columns

**The product does not have this format yet.** A branch from `61c9ec98` implements it, and has the benchmark; `git show e76b28d7:journal/patches/columns.patch | git am -3` applies it. It is left out because it [slows replicas that take every byte](#what-the-implementation-costs),
and because its checks are incomplete.

## Problem

On 95 separate machines the order held 1.5 million tx/s, and none of one region's 40 replicas followed it. The stream is 390 MB/s. Plain TCP gave the
median machine 333 and the slowest 86. With transactions of 64 bytes, 39 replicas followed. The ledger reads only the client and 25 bytes of a transfer,
but a replica has to receive the ID and the memo too, because one checksum covers the whole batch.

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

## What the implementation costs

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
every byte, where rows were used in place. The remedy is not to join for apply. `OrderedBatch` and `RecentBatches` should keep the stored columns, and a tail, the archiver or the indexer should join what it reads.
Members join too, for the ID index; they could hash the operation and the memo in sequence instead.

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

The ledger with statements reads IDs in `apply_batch`. It would have to declare nothing, and a lane node that runs it would then store rows. On the branch its index gets whole transactions through `HistoryIndex::index_batch`.

## The layout

| Choice | Alternative | Why |
|---|---|---|
| One buffer: header, operations, IDs, memos | Any subset of columns | IDs and memos are useless without the client, which is in the operations. Each useful subset is then a prefix: one slice. |
| Operations are records with an empty ID | A packed column of 29 to 31 bytes | The column *is* a `Batch`: no copy, and `apply_batch` keeps its signature. |
| A batch below 1 KiB stays rows | Always columns | The header has 64 bytes. Sending such batches whole costs at most 8 MB/s with 64 lanes. |
| A column is compressed if that saves a fifth of the *batch* | A fifth of the column | That would compress the operations of `random` traffic: about 200 ns on the leader and 60 on every member and replica, for 20 of 260 bytes. |
| A partial batch has its own flag in the message | Only its own type | Its test showed that an unflagged prefix can parse as rows, and so decode as a whole entry. |
| The archive keeps rows | Columns | It stores each entry's chain hash, and never recomputes it. Its readers need all bytes. |

With that threshold a `text` posting takes 104.9 bytes instead of 95.7. Compressing its operations too would give 85.0. Both are derived from the table.

## Design of apply-only feeds

None of this is built. The branch has `PartialEntry`, its codec and its verification, and no message has one.

1. **A node's kind is in the cluster file:** operations, operations and IDs, or all. A `FeedCursor` names that `ColumnSet` and the split's fingerprint.
2. **A source answers with `PartialEntry::from_entry`, or with the whole entry if that returns `None`.** A feed therefore carries an enum of both. The consumer extracts operations from a whole entry, so old logs, small
   batches and a changed table cost bandwidth and nothing else. Credit counts the bytes sent. Both kinds have the same `EntryId`, so commit, truncation, summaries and the order chain need no change.
3. **A forwarder serves only consumers that need no more than it has.** Each kind gets its own trees, and a consumer that falls back ranks only such sources and the lane's members.
4. **An apply-only replica has no `RecentBatches`, tails, archiver or statements**, and says so in its status, so that clients route readers elsewhere. It still confirms results and serves snapshots and queries.
5. **Trimming must not count apply-only replicas as holders of history.**
6. **A trace fingerprints IDs and payloads.** An apply-only replica can be compared only by its chain hash and digest, which suffices if a full replica has a trace.
7. **The operations are 48 MB/s at 1.5 million tx/s, and 96 at 3 million.** The slowest machine received 60 to 90. For 3 million, compress them (36 MB/s) once the cluster file has an apply-only replica. The format allows it.
8. **A lane node with `lanecast node` cannot split for another state machine.** It stores rows, so put the table into the cluster file.
9. **Readers by lane** can use whole entries of those lanes only, beside the operations of all lanes for results. Readers by bank gain nothing from columns, because a batch mixes banks.

## Before the branch is applied

The format adds no wait, and changes nothing in availability.

1. Remove the join from the apply path, and measure again on a quiet machine.
2. Give the format new versions if 0.4.0 has been released. The branch extends WAL version 4 and node wire version 2. Write the fixture and a wire sample.
3. Keep the in-memory checksums of a replica's batches across the join, and extend them to the operation column.
4. Run the whole CI, with 2,000 seeds and the fuzz targets. Add a process test of a 4 MiB batch of tiny transactions, which takes up to 5.5 MiB as columns.

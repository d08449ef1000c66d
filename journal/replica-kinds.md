# Full and apply-only replicas

[Columns](columns.md) let a replica receive 31 of a transfer's 260 bytes. This entry is about the rest: who is of which kind, and what must not depend on a full replica.

## Problem

On 4-core machines, none of 40 replicas followed 1.5 million tx/s of 250 bytes, and 39 followed the same rate at 64 bytes. Full replicas may therefore lag for as long as a peak lasts.
Nothing that a bank waits for may need one.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where the kind is | `apply_only` in the cluster file, read at the node's start | In the replica's status: trees are a function of the file alone, and clients choose before they connect. A third kind with IDs: only statements would use it, and they are two replicas per region. |
| Trees | One set per kind. Apply-only replicas ignore relays. | Shared trees with full roots save a member one copy of the operations, 12% of a full copy, but put the slowest machines above all others. |
| Results and confirmation | At equal distance, apply-only replicas rank first | No change: a subscription drops a lagging producer by itself, but only after two renewals, and each probe of it costs the same again. A node's own replica still ranks first, since the second producer covers for it. |
| A full replica that stays over 2,048 rounds (16 s) behind | It thins the peers' queued hashes evenly | Dropping the oldest, as before, left it no hash to compare, so its tails and the archive stopped entirely instead of lagging. |
| A tail at an apply-only replica | `history_unavailable` from position 2^64 − 1 | `unavailable` costs a 0.3.0 client 50 ms per replica, and it would never report discarded history, because that needs the same answer from every replica. With this answer it dials 16 replicas at once, and takes the least position. A new error kind would not decode. A proxied tail would move all bytes through the replica that cannot carry them. |
| Trimming | Both kinds report, but with an archive only full ones | Only full ones, as first designed: the history is in the lanes, and a snapshot and its results are the same on both kinds, so lagging full replicas would only fill the lanes' disks. A reporter reads the archive back, which is all bytes. Statements hold the base snapshot back as before. |
| Default | Two full replicas in a region with more than 8; `node add` follows the region's present kinds | Apply-only from 4 replicas: 2 + 2 all read from the members, which doubles their egress against a tree. `node add` by size alone would change an upgraded cluster's file so that 0.3.0 clients refuse it. |
| Traces | Counts and rejections, 24 bytes per pass and 6 per rejection | No trace: no lag and no gap would be measured. Two bytes per result are 3 MB/s at the target rate. |
| Lag between machines | Banks sample 1,000 postings a second; each replica lists when it reached each position; the merge joins them | Polling the status gives the distance to the replica's own idea of the head, which a stalled replica understates. |

A wrong file costs time only: a full consumer that asks an apply-only forwarder is refused, and falls back to the members.

## Cost

- Availability: tails, exports, `fetch_epoch`, statements and the archive of a large region depend on its two full replicas, and then on those of other regions. Results and balances do not.
- A member sends each lane twice whole and once as operations per region, instead of once whole.
- A 0.3.0 client refuses a cluster file with the key, and needs a copy without it. After two refusals in one region it ranks that region last, so it may read from a remote full replica.

## Dividing readers

This was the first design. [Shards](tail-shards.md) built steps 1, 2 and 5, and replace step 4.

A full replica still receives the whole stream, so tails and the archive keep up only where one machine carries 390 MB/s.

**By bank does not work.** A batch mixes banks, a bank's IDs hash over all lanes of its region, and a bank may read the transfers of other banks that credit its accounts. Only a node with the whole batch can filter it.

**By lane does**, because operations alone decide visibility, position and result.

1. A *reader* is an apply-only replica with a set of lanes, 1/K of them, for which it takes whole entries. Each lane has two readers per region. With K = 8 it receives 48 + 43 MB/s.
   A stream needs a column selection per lane, and each set has its own tree, which for two consumers is none.
2. A tail frame already has `outcomes` with positions and an `end`. A reader sends the frames of its lanes, with `end` at its released position. The client opens K tails and merges them by position up to the least `end`.
   Resuming needs only the position, as today. 900 banks then hold 900 sessions on each reader and its peer together, within the limit of 1,024.
3. Clients before 0.4.0, and HTTP, need one stream. Any replica can do that merge for them: one bank's rows are 1/450 of the order on average. The operator's tail and an export of everything cannot be merged in one process at
   peak; they become K files, or lag.
4. The archive's blocks become per set, written by the set's readers. One writer still appends the segments, which then list K block sequences, once each set has reported its blocks through the segment's end.
   That is a new format version. Replay and restore merge K sequences by position.
5. Statements need IDs but no memos: 48 MB/s plus the ID column. They need a selection of two columns, and no division until the index itself is the limit.

Step 4 is the largest, and is independent of steps 1 to 3.

## Measured

On 4 CPUs of a busy machine, with the dev profile, one run each: 42 replicas in one region, 12 lanes, 60,000 tx/s for 6 s, and one replica paused for 1 s. The CPUs were saturated and the generator
was late, so these are diagnostic figures.

| Replicas | Result p99 | Longest delivery gap | Catch-up of the paused replica |
|---|--:|--:|--:|
| 42 full | 3,158 ms | 2,035 ms | 6.7 s |
| 2 full, 40 apply-only | 254 ms | 838 ms | 0.5 s |

The 0.3.0 binary, with a cluster file without the key and 54 of 60 replicas apply-only, finished `tail` and `export` in 122 to 292 ms, against 164 ms for `balance`.

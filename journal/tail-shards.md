# Shards of the tails, and statements without memos

## Problem

On 4-core machines at 1.5 million tx/s of 250 bytes, [113 of 114 apply-only replicas followed, and 0 of 6 full ones](apply-only-fleet.md). Tails, exports and statements all needed a full replica.
[Dividing by bank does not work](replica-kinds.md#dividing-readers), so whole entries are divided by lane.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who merges the shards | The client, and so also the `http` role and Python | A replica, for clients before 0.4.0: it needs a session for each bank and shard, with the bank's rights. Those clients keep using full replicas. |
| Number of shards | 4: 105 MB/s per replica at the peak | 8 gives 61 MB/s (derived), but doubles each bank's sockets and frames, and takes 16 of a region's 40 replicas. It is a flag. |
| What the client buffers | One frame per shard. It reads only the shards at the least end. | A queue per shard needs a limit and a task, and the sockets already buffer. |
| Waiting for several shards | Each finishes one frame, and keeps its outcome across a cancelled call | The first frame wins: heartbeats every 200 ms would keep cancelling another shard's handshake across regions. |
| Frames without rows | A shard's progress shares the rate of small frames | The 1 ms per tail of other tails would hold a small bank's rows for up to 200 ms, until every shard has reported. |
| A shard without a replica | Full replicas serve any shard, with a filter per tail | Serving all lanes to each shard sends every row K times. Switching the whole tail to one stream needs a second failover rule. |
| A batch from an archive without lanes | It is in every shard, and the merge drops repeats | Giving it to the first shard loses it if that shard reads the same position from the lanes, and knows its real lane. |
| A restore | One epoch per tail. A new one drops all shards' rows and connections. | An epoch per shard could yield a held row of the lost order after rows of the new one. |
| Sources | The two replicas of a shard are a tree | Reading from the members doubles their copies for shards. |
| Full replicas beside shards | One per region, with three regions | Two make a member send three whole copies instead of two, which is 99 instead of 66 MB/s per lane node (derived). |
| A replica that lags but advances | It ends shard tails that are 4 s old, and accepts new ones | Refusing stops all tails when all replicas lag. The client cannot decide: it holds one frame of each other shard. |
| Statements | A third selection, operations and IDs, which is again a prefix of the stored bytes | Dividing the index: it is not the limit at the peak. |

[Columns](columns.md) had rejected that selection because "statements need memos too". They never read one.

## Measurements

A quiet 32-core EPYC machine, release build of `587fc2ed`, data in memory, one run of 14 s each. One region: 9 lane nodes, 66 lanes of one member, 11 replicas, two of them with statements. All 900 banks
subscribe, on three threads. Lags are in ms, from a posting's due time. No run had a wrong or missing row.

| tx/s | Tails are served by | Subscribers' lag p50; p99 | Replicas' lag p99 | MB/s received: full; shard; statements | Cores |
|--:|---|---|--:|---|--:|
| 600,000 | 4 shards on 8 replicas | 47; 74 | 24 | 146; 44; 19 | 19.9 |
| 1,000,000 | The same | 71; 156 | 55 | 242; 72; 30 | 25.6 |
| 1,000,000 | 2 full replicas | 1,146; 14,844 | 1,952 | 236 and 314 | 21.2 |
| 1,500,000, late generator | 4 shards on 8 replicas | **9,945; 10,969** | 3,953 | 355; 105; 44 | 28.3 |

The last row misses the target of 2 s. The machine was nearly saturated, its replicas run with a lower priority than its lane nodes, and three threads had to receive 3 million rows a second. Which of those made the
subscribers fall behind was not isolated. The even lag suggests that they left the replicas' memory early, whose window starts at 0.3 s, and that history then arrived only about as fast as the order grew.
The comparison at 1 million has eight serving replicas against two, so it shows the layout's gain, and not that of the division by itself.

The simulator passed seeds 0 to 2,999 before the rule for lagging replicas, and 3,000 to 4,499 with it. About a fifth of its runs have shards, and its oracle checks each frame against the lanes of the shard. It
has no history index and no merging client; process tests cover those.

## Found on the way

- A client rotated all 40 replicas of its region and then kept the two full ones, which are neighbors. 39 of 40 banks therefore chose the same one. It now rotates after the selection.
- "Full replicas are slower in the larger fleet" has no cause that could be found in the code. The first fleet of 44 had full replicas at 0.53 to 0.79 million a second too, and 0.65 million are 156 MB/s,
  which is within the 86 to 333 of plain TCP on such machines.
- A local benchmark checks the order from the traces of full replicas. With three of them on an overloaded machine, no trace covered some positions, which the check reports as violations. `fanout-120` therefore keeps six.

## No thread for receiving

The plan was to move receiving, decrypting and checking off the apply thread. A profile of an apply-only replica's catch-up showed about 90 of that thread's 3,094 samples in the copy from the socket, decryption and
checksums: compressed operations are 12 bytes per transfer. Another thread would gain little there, and cost a wake-up per round. It was not built. A full replica would still gain about 130 ns per transaction.

`measure_apply` gives one replica a backlog of 8 million transfers on 10 million accounts, from real members with TLS. On the machine above, six catch-ups of `6d966580` applied **11.2 to 13.1 million a second**
after their first tenth, with 78 to 90 ns on the apply thread and 177 to 197 in all. The transactions had 64 bytes, so that the members held them in memory; from disk, a member's budget counts all columns.

## 120 replicas on one machine: still missed

`fanout-120` with one full replica and four shards per region, on the same machine and commit, one run each. The target is a lag p99 of 150 ms at 400,000 tx/s.

| tx/s | Replicas' lag p50; p99, ms | Acknowledgement p99, ms | Cores: replicas; all |
|--:|---|--:|---|
| 120,000 | 63; 88 | 77 | 19.4; 29.1 |
| 200,000 | 94; 165 (before columns: 8,900) | 99 | 18.7; 30.5 |
| 300,000, late generator | 141; 468 | 116 | 19.4; 31.4 |
| 400,000, late generator | 229; 2,349 | 204 | 19.2; 31.8 |

Replicas take 19 cores at every rate, so the cost is per round, not per transaction: 1.3 ms per replica and round. The profile is flat. One entry stood out under overload: each pass read the header of every waiting
batch to decide what to prefetch, which was 4.4% of the machine and a tenth of the apply threads. It now visits each batch once; that was not timed by itself.

Not tried, in order of the expected gain:

1. A replica that finds its peers behind probes four more every 100 ms, and each probe subscribes for 1 s. Under overload it thus gets hashes from up to 52 peers instead of 2. A probe should not subscribe.
2. Those links never close: 60 replicas held 3,350 connections across regions, with and without shards. Locally all go to one port of the link emulator. Of three runs of an earlier commit at 400,000, one did not
   finish its start within 100 s, and the next spent 2.5% of the machine searching for free ports. Both had shards; the cause of the first is not known.
   Since then probes only poll, and a replica closes a control link to another one that was unused for a minute (`replica_closes_an_unused_link_to_a_replica_and_dials_it_again`). No fleet was measured again.
3. The check of the ledger's blocks is 6% of a replica's thread, and decompression 9%, at 60,000 tx/s.

## Dividing the archive: a first design

[Another one was built](divided-archive.md).

The writer, and one reader per region that reads each block back, still carry every byte. Dividing them by lane needs a new format, and a merge in every replay and restore. **Dividing by time needs neither**, since a
segment already lists blocks of consecutive positions, whoever has uploaded them.

1. Cut the order into spans of 128 rounds. Span `n` belongs to uploader `n mod U`, of about six apply-only replicas. Every replica passes each span's boundary cursor when it applies, and has all results.
2. An uploader reads its span whole from the members' caches with a history stream, builds the blocks as the writer does today, uploads them, and sends the references and the boundary to the sequencer. It
   receives 1/U of the stream on average, and must finish within U seconds. The caches hold about 8 s.
3. The sequencer is today's writer without its uploads, and so may be apply-only. It appends a segment once the spans through a confirmed boundary are durable. Its confirmation covers only its own results, so an
   uploader reports a span only once its own position is released, with a chain hash that the sequencer compares.
4. A span that is late by U seconds goes to the next uploader too. Blocks that no segment lists stay unused, as after a race of two writers.
5. Reading back is divided by segment number among a region's reporters. Each announces the segments that it has read, and the region reports the longest prefix that all announcements cover.
   `is_retention_reporter` and the validation then no longer require full replicas.

Step 5 decides what the lanes may trim, so it needs the simulator's archive faults on every uploader and reader before anything else.

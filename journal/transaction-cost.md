# The cost of a transaction and of a frame

## Problem

`peak.toml` in memory on a 32-vCPU AMD EPYC, 6 s per run, three runs each, alternating. Latencies are west's, in ms.

| tx/s | Commit | Lane nodes, cores | Replicas | Clients | Acknowledgement p99 | Result p99 |
|---|---|---|---|---|---|---|
| 1 million | `b23e195` | 12.9, 10.4, 10.5 | 3.1, 2.9, 2.9 | 5.5, 5.5, 5.6 | 92, 76, 78 | 107, 86, 87 |
| | `9aa249ba` | 10.9, 11.3, 11.8 | 3.8, 3.9, 4.0 | 5.6, 5.8, 6.0 | 79, 77, 80 | 92, 87, 91 |
| 1.5 million | `b23e195` | 14.3, 14.6, 14.3 | 3.8, 3.9, 4.1 | 7.0, 7.3, 7.1 | 1,509, 114, 107 | 1,591, 956, 557 |
| | `9aa249ba` | 14.8, 14.8, 15.0 | 4.4, 4.5, 4.1 | 7.1, 7.1, 7.3 | 122, 112, 111 | 1,710, 1,582, 1,830 |

At 1.5 million the machine is saturated, the generator is late, and the replicas starve first, because they run at a lower priority. Offered 2.5 million,
the two commits acknowledged 1.85 to 2.08 and 1.87 to 1.97 million.

## Method

Whole runs cannot resolve one change: the same build used 2.14 to 2.37 cores. So each figure below is the `perf` time of the functions that a change touches, in thousandths of a core (mcores), scaled by the time of three threads
that no change touched. The runs had 3 lane nodes, 9 lanes, 3 replicas, 150 banks and 150,000 tx/s, on 4 CPUs of a busy Xeon, with data in memory. Three builds alternated, three times each. Figures are medians, and vary by about a tenth.
Before the changes, the lane nodes took 1,230 mcores, the replicas 304 and the clients 534.

## Changes

| Kept | Functions | Before | After | Remark |
|---|---|--:|--:|---|
| The trace reads columns in place, through `StoredBatch::visit_transactions` | A replica's trace, copies and CRCs | 88 | 53 | Includes one copy that the record layer below saved. Compressed memos are still joined on helper threads. |
| Sessions in a hash table; an attempt first tries its lane's newest entry | Gateway logic | 60 | 51 | |
| Prefetching the memory to which a record is copied | A client's start of a call | 42 | 30 | |
| | A leader's copies | 52 | 49 | Within the noise |
| A flush plans the next one, so that a call wakes no task | A client's driver and runtime | 79 | 67 | That build also had fewer answer frames |
| A client polls only the connection that woke it | The same | 82 | 79 | That build had more answer frames |
| A client skips the gateways that it has never dialed | Its gateway pool | 22 | 20 | With 3 gateways. It is meant for 33, which was not measured. |
| No `Digest` for a frame that arrives whole | A gateway's framing and CRCs | 10 | About 8 | |

| Built and removed | Gain | Why not |
|---|---|---|
| A TLS record layer on rustls' keys, `d14f4708`. It encrypts from the batch and decrypts in place, which removes 3 of the 4 copies of a hop outside the kernel. | TLS and copies: gateways 76 to 58, lanes 108 to 86, clients 63 to 52 | 3.4% of the lane nodes' time does not justify 245 lines of security code. It passed tests against rustls with all three cipher suites and key updates. |
| Searching a client's four oldest segments before the binary search | None: 31 before, 34 after | The time is the cache miss on the call itself |

[Sending results earlier](result-delay.md) costs about 20 mcores in gateways and 15 in clients while results are late, which is more than the gateways gained.

## Together

The same workload on the same kind of machine, at `40dcc181`. That commit also has the stage histograms, the jitter lookahead, dated IDs and the ledger's rule version 2. The host withheld CPU time in the first run of each commit.
The generator was late in those, and in all but one run from 1.5 million on, so those latencies are diagnostic.

| tx/s | Commit | Lane nodes, cores | Replicas | Clients | West's acknowledgement p50; p99 | Result p50; p99 |
|---|---|---|---|---|---|---|
| 1 million | `b23e195` | 13.8, 10.9, 9.9 | 3.3, 3.0, 2.8 | 5.9, 5.9, 5.1 | 77, 66, 65; 113, 78, 76 | 88, 74, 73; 256, 87, 86 |
| | `40dcc181` | 12.6, 11.8, 11.1 | 3.4, 3.2, 3.0 | 6.1, 5.8, 5.4 | 82, 67, 66; 106, 79, 78 | 100, 69, 68; 313, 83, 84 |
| 1.5 million | `b23e195` | 15.4, 14.5, 14.6 | 3.4, 4.1, 4.0 | 7.6, 7.1, 7.4 | 114, 85, 82; 1,123, 118, 119 | 1,560, 325, 306; 2,566, 694, 857 |
| | `40dcc181` | 15.0, 15.4, 15.3 | 3.1, 4.0, 3.6 | 7.1, 7.1, 7.2 | 136, 89, 89; 1,177, 129, 120 | 2,392, 667, 1,288; 3,471, 1,311, 2,003 |
| The same, replicas at nice 0 | `b23e195` | 14.2, 14.1, 13.8 | 4.3, 4.3, 4.1 | 6.8, 6.9, 6.8 | 155, 80, 75; 1,542, 105, 90 | 333, 89, 83; 1,656, 117, 102 |
| | `40dcc181` | 14.9, 15.1, 15.1 | 4.7, 4.8, 4.6 | 6.9, 6.9, 6.8 | 155, 88, 90; 818, 114, 118 | 869, 100, 100; 1,609, 134, 134 |

Offered 2.5 million, `b23e195` acknowledged 1.61, 1.95 and 2.17 million, and `40dcc181` 1.77, 1.93 and 1.97. No run had a violation.

**The goals are missed.** In the two quiet pairs at 1 million, the nodes need 8 and 12% more than `b23e195`, not half. The replicas have recovered most of what columns cost them, and the lane nodes have not:
the gateways are 12 to 15% above that commit. They were 9% above it before the earlier results and the histograms.

**The replicas' priority is what loses the results at 1.5 million.** A replica that shares a machine with a lane node runs at nice 10, so that a replay does not delay acknowledgements. On a saturated machine it then gets
0.65 of the 0.78 cores that it needs. After `renice`, the result's p99 was 134 ms, and the acknowledgements were no slower. The default is unchanged, because a replay at nice 0 was not measured, [then](feed-rate.md) or now.
An unprivileged thread cannot raise its priority again, so the fix is to replay on a thread of its own, or to limit the replay's rate.

## Why the roofline is far away

The roofline of 1.9 µs per transaction for all nodes assumes large frames and warm caches. Neither holds with 900 banks and rounds of 8 ms: the median bank has two postings in a frame.

| Thread, in the last of the three builds | mcores | In the kernel | Largest function outside it |
|---|--:|--:|---|
| Clients and generator | 504 | 144 | The start of a call, 4% |
| Gateway | 424 | 177 | `drain_queue`, 3% |
| Lane | 416 | 140 | AES-GCM encryption, 7% |
| Replica | 272 | 53 | The ledger's scan for damaged blocks, 11% |
| ID commands | 130 | 19 | Hashing. Inserts stopped joining their batches later, in `967faa61`. |
| Log writer | 108 | 70 | The copy into the group, 14% |
| Aggregator | 86 | 33 | None above 3% |

- **Frames, not transactions, are the gateway's and the client's cost.** All of the gateway's own logic is 51 of its 424. Tracking ranges could remove at most that, and IDs are hashed over a region's lanes, so consecutive tags have no
  consecutive positions. It was not built.
- **Hashing is small.** XXH3 and the CRCs are about 3% of a lane thread and of a gateway. Each pass covers a buffer that [no other one does](attempt-checksums.md), so none was removed.
- **A copy costs its cache misses, not its bytes.** The remaining ones write to memory that was last used seconds ago: a received frame, a split batch, a group of the log. When the record layer removed copies,
  the encryption took over a quarter of their time. The allocator's 2 to 3% is cold free lists.
- A run of a few seconds includes the first touch of the log cache, about 6% of a lane thread.

Half of the cores would take fewer frames and fewer full replicas: longer rounds for small banks, and apply-only replicas in `peak.toml`. Both change what is measured.

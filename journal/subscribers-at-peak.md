# Subscribers at the peak rate

## Problem

At 1.5 million tx/s, [900 subscriptions lagged by over 30 s](full-size-run.md) on separate machines, and by 11 s [on one](tail-shards.md). The target is 2 s.

## Roofline

With four shards on two replicas each in three regions, a replica has 150 tails. The rates are measured on the 4-core machines, whose tunnel costs about 120 µs per packet and carries 100 to 300 MB/s.

| Machine | Bytes per second | Packets per second, before; after |
|---|---|---|
| Shard's replica | Receives 105 MB. Sends about 31 to its tails (derived), and 50 to 75 to other replicas. | Sent: 7,000 to 8,200; 5,000 to 5,500. Without subscribers, 3,100. |
| Load machine with 50 to 60 banks | Receives 45 MB | Received: 15,000 to 16,400; 13,100. Without subscribers, 8,000 to 9,800. |
| The largest bank's machine | Receives 43 to 68 MB | At most 2,100 |

Bytes are no limit for live tails. They are for history: a scan brings another 105 MB/s to a machine that may have no more, and a member's budget counts all columns that it reads from disk.

## Where the time went

The metrics and traces of the failed run show this sequence:

1. After 25 s, 20 of the 24 shard replicas had only live tails or none, and the order held its rate. Their threads were about 0.6 busy.
2. Two thirds of them lagged by 0.7 to 3 s at some time, often both of one shard together, since they forward to each other. One with 2.3 cores withheld lagged throughout.
3. A replica that was 1 s behind ended its tails. They reached a peer whose window held at most 2 s, and so started scans.
4. From 30 s on, the order averaged about 1 million tx/s. At 45 s, 12 replicas had mostly tails in history, and they never returned. That the scans slowed the order is likely, but was not isolated.

Runs with a log of each replica's tails, on a 32-core machine, showed why history never ended:

- **The window's start moved as fast as the order,** and one scan reads 0.5 to 1.2 times the peak rate.
- **A merged tail lost its scan.** Its client answers no ping while it waits for another shard, and a late pong blocked a tail in history. With that rule removed, 450 tails stayed in one scan.
- **Dispersed tails hardly advance.** With 400 of them on an idle cluster, the four scans changed every 0.7 s, and the quartiles of the positions moved by under 300,000 in 6 s.
- **Tails that waited for their turn were ended as stalled.** One tail could take the budget of a whole pass, so a rotation of 450 took longer than the 2 s timeout.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| The window of a shard's replica | Up to 60 s, in a quarter of the memory; 384 MiB at once, then 32 MiB/s | Faster scans: the bytes do not fit. A local log on disk would cover hours, and was not built. |
| A tail behind the window | Nothing that it needs is evicted, up to the limit, so its scan has a fixed distance | Doing so for any distance: an old export would fill the memory for nothing. |
| Page faults | The node's start touches the window's memory, scaled by the lane count | Faults on the apply thread: before it, a cold machine's replicas applied 0.9 million per second. They then also had a lower priority, so the gain is not isolated. |
| Small frames | One counts once per shard, so 150 tails get one every 75 ms | The earlier 19 ms cost four times the packets. With 450 tails per replica, a row now waits up to the heartbeat's 200 ms; the lag p99 at 1 million was 156 ms before. |
| Pongs of a shard's tail | Only the first must be prompt | A queue per shard in the client would also serve large banks, but needs polling of all shards. |
| Turns | 32 KiB per tail, in repeated sweeps; 1.5 MiB per pass while a shard's replica has rounds to apply | |
| Verification | A checksum per row in the index | Per chunk, a bank that is 30 s behind rereads 2.8 GB (derived). |
| A replica's lag | Counts from when it learned of the head | By rounds, a stall of the order ends the tails of all replicas at once. |
| Which tails it ends | Current ones after 4 s, those ahead of it after 200 ms, and none that catches up | 1 s and 2 s for current ones: each move is a handshake on the apply thread, and the simulator's scenario requires 3 s of service. |
| A tail in another region | Returns after 10 s, as from a full replica | |
| Subscribers on their own load machines | Not built | The banks' acknowledgement p99 was 248 ms with subscribers, and 211 without. |

The changes were not timed one by one.

## Measurements

**Separate machines,** `7750dac9`, one run of 40 s with a late generator and without statements, together with other changes to the lanes: the lag was 174 ms at p50, 655 at p99 and 1,181 at most, without a wrong row.
After the acknowledgement it was 81, 562 and 951 ms. At its end every shard replica had 150 tails, a window of 1.6 GB and no scan, so **that run did not test a failover**.

**One 32-core EPYC machine,** `c462c649`, data in memory, one region, 6 lane nodes, 36 lanes of one member, 8 shard replicas and a full one. A replica has three times the tails of the fleet's, and at most 2 GB of window. One run per row.

| tx/s | Subscribers | Outage | Lag p99, ms | Outcome |
|--:|--:|---|--:|---|
| 1,500,000 | 900 | None | 229 and 230 | Two runs of 20 s. The replicas' threads were 0.8 busy. |
| 1,500,000 | 900 | None | **7,426** | The machine's first run, with cold memory and a late generator. The replicas' lag p99 was 778. |
| 1,500,000 | The 60 largest | 4 s | 5,038 | Current about 4 s after its end |
| 1,000,000 | 900 | 4 s | 5,800 | Current about 4 s after its end |
| 1,500,000 | The 60 largest | 30 s, from 6 s | **Infinite** | The gap exceeded the window's limit. History arrived at 0.6 times the order's rate, and 30 s after the load they were still behind. |

Before the changes to the replica, with 900 subscribers at 1.5 million, an outage of 6 s left them 20 s behind in one run, and without an end in another. One of those runs held a delay under 300 ms until the outage, so the
earlier 11 s had another cause than the replicas alone. The subscribers now have nine threads instead of three, and that cluster was smaller.

## Wrong guesses

- **That a larger window suffices.** The first version had one, and its subscribers did no better: the tails that waited for their turn were ended, and lost their batches.
- **That one function limits a replica's thread.** Its profile during a catch-up is flat: copies 8%, the walk of the index 6%, checksums of rows up to 5%, decompression 4%, encryption 3%.

## What stands in the way

- **A subscriber 30 s behind at the peak catches up only from memory.** That needs a machine of 16 GB and about 80 s of subscribed load before it, and is tested only in virtual time. Beyond the window, the limit is the 0.6 above.
- A catch-up of 450 tails at 1.5 million made the replica lag. It then restored a snapshot, which empties the window, and all its tails needed scans. Tails that catch up should get only the time that apply leaves.
- Handshakes run on the apply thread. With 3,600 tails reconnecting on four starved cores, replicas made one pass per second. The likely cause is that clients dial the next replica after 250 ms.
- Nothing spreads tails again after a failover within a region.

## The check of a run on several machines

| Gap | Now |
|---|---|
| Every full replica skipped to a snapshot, so IDs and payloads were not compared | A shard's replica traces the records of its lanes, at 6 MB/s. The sums of one replica per shard add up to the answers' sums. |
| [Subscriptions stood in for a trace](test-review-0.4.0-growth.md), without the operator's transactions | They no longer do. |
| A part that still waited at the end of a trial wrote nothing | The first signal ends its waits, and it reports that as a violation. It waits for the replicas before it computes its sums, and for a bounded time. |

The archive was [divided later](divided-archive.md).

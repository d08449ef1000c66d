# Dividing the archive among apply-only replicas

## Problem

At 1.5 million tx/s the stream has 390 MB/s, and a 4-core machine receives 250 to 275. Only full replicas wrote the archive and read it back, and they [were 4 to 35 s behind](full-size-run.md). Replacing a writer also took
3 s and more, so a region's loss alone broke the 2 s of the manual.

## Decisions

The rejected options were compared by reading; none was built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Division | By time: a segment already lists blocks of consecutive positions | By lane, on the shards' replicas: a new format, a merge in every replay, and their threads are the busiest of all. |
| Who decides | The writer assigns each span to the worker that has waited longest | [Span `n` to uploader `n mod U`](tail-shards.md#dividing-the-archive-a-first-design): one slow machine delays every U-th span, and a backlog has no boundaries that all replicas know. |
| A span's size | 12 MiB, which is 32 ms at the peak, and at most 0.5 s | 128 rounds, as first designed, are 400 MB: over 2 s on one machine. A limit of 1 s halves the objects at a light load, but simulated workers with little CPU then lagged by 1.75 to 2.25 s over eight seeds. |
| Trust in a worker's results | It sends a checksum of the results and times in its blocks. The writer compares its own, which a peer has confirmed. | Waiting for the worker's own confirmation: another round trip, and no check of the times. |
| Messages | Each request has all of a worker's jobs, and each reply all finished ones | Commands need retransmission and cancellation. A reply also shows that the worker is current, and its absence below cluster version 4 selects the writer. |
| The old writer | Replaced: a full replica is its own only worker | |
| Reading a span | One history stream per worker, limited to the span's last entries | A new stream per span requests up to 48 entries per lane for the 4 that it needs, and forgets which members have failed. |
| Read-back | The reporter still checks the chain, and omits only blocks that a worker of its region has read under the same segment hash | Announcements that together cover a prefix: a second rule for what the lanes may trim. Now a missing or negative answer just makes the reporter read. |
| Failover | The writer's requests are its heartbeat | Handing finished spans to the successor would save about 0.4 s (derived). |

## Checks

The simulator's oracle has a new rule: no member trims an entry before two regions have read the blocks of its segment, and of all earlier ones. Of seeds 0 to 9,999, 183 have an archive and workers; they passed, as did the
first 600 of the 3,182 with an archive alone. Scenarios cover forged replies, damage, a slow member, a backlog of large transactions and [workers that answer but fail](bugs/failing-workers-stop-archive.md).

## Question for separate machines

Do the archive and 900 subscriptions stay within 2 s at 1.5 million tx/s, through a writer's kill and a region's loss, and does a restore have all but the last 2 s? One machine has neither the cores nor the separate links.

## First run

137 virtual machines of 4 cores at round trips of 30, 50 and 80 ms: 36 lane nodes, 6 aggregators, 18 load machines, and per region 1 full replica, 4 shards on 8 replicas, and 11 workers. The store was 17 SeaweedFS servers without
fsync, 20 ms from every region. A proxy on each replica's machine sent blocks to 16 of them by the hash of their name, and all else to one. The build was the first version, without LTO, and the generator was late (p99 39 ms).

One run of 80 s. The writer was killed at 25 s, and at 54 s the servers of central were cut off silently, with the second writer. Central's banks stayed. All 116 million postings were acknowledged, with a p99 of 252 to 718 ms.

| Figure | Value |
|---|---|
| Archive: each second's longest time from a position's first apply to its segment | 0.8 to 2.0 s without a fault, and 2.4 during the ramp |
| The same at the kill; at the region's loss | **3.0; 2.9 s** |
| From the kill to the next writer | 0.46 s |
| A span on a worker in west; in east, at the median | 0.35 to 0.45 s; **1.2 to 1.5 s** |
| A worker's link, MB/s in; out | 50 to 120; 10 to 67 |
| Trimming | Began at about 55 s. East and west continued to read back after the loss. |
| Subscribers | **15 s behind at 35 s.** 855 had not ended 37 s after the load, so their rows were not checked. |

- **One starved member slowed a whole region's workers.** Its host withheld 2.2 cores. Every span needs every lane, a history stream waited 500 ms twice before it left a member, and it forgot that with each span. Workers now wait
  120 ms, and start with a member that has not failed in the last 60 s.
- **Repeats were late, and then too many.** Twice the mean duration was 1.2 s with that tail, and a new writer repeated over 30 spans at once. It is now 1.5 times the median, for the first four.
- **The shards' replicas were saturated before any fault.** Their threads were 0.9 to 0.97 busy with 150 tails each, against 0.55 on a worker, and [0.6 on an earlier fleet](subscribers-at-peak.md#where-the-time-went). They lagged by 1 to 14 s,
  and some skipped to snapshots, which empties their windows. A local profile of that build had a tenth of the thread in array helpers that LTO inlines.
- **The subscribers did not slow the order,** which held its rate throughout. Their load machines had 0.6 to 3.1 idle cores.

## Second run

136 other machines, with 6 shards on 12 replicas and 8 workers per region, and 13 servers in the store. The build was `5282bfbf` with LTO, which has the 120 ms and the median, and remembers a member for 16 s. The same load and faults, once.
**These hosts were starved:** 26 of the 123 machines outside the store lost a core or more, up to 2.5. The generator's p99 lag was 109 ms.

| Figure | Until the region's loss at 54 s |
|---|---|
| Acknowledged per second | 1.5 million, with dips to 0.5 and 0.4 million at 35 and 43 s |
| Archive: each second's longest lag | Mostly 0.9 to 2.0 s in the first 24 s, with **3.1** at 10 s. Then **up to 3.0**, and 4.4 at a dip of the order. |
| The same around the writer's kill | 1.8 to **2.5 s** |
| A span: median; 90% | 0.48; 1.0 s under the first writer, and 0.80; 1.3 under the second |
| Subscribers: each second's longest delay after the acknowledgement | Mostly 1.0 to 2.2 s, and **2.3 to 4.8** from 8 to 14 s |
| Threads of six replicas of shards in east | 0.52 to 0.64 busy. The gains of LTO and of six shards were not separated. |

**The loss then stopped the order for 22 s.** A lane node whose host withheld 1.9 cores had received 12 of its 32 MB/s, and was 34 s behind in one lane at 40 s. That lane needed it for a majority, and it spent the
stall receiving about 50 MB/s. This build lacked `6711168f`, with which a voter confirms new entries before it has its backlog. The banks' backlog had not drained 22 s after the load, so **no row of this run was checked**. While it drained,
the archive was up to 11 s behind and changed its writer three times; that cause was not examined.

**The restore.** In a further run on these machines, every node was killed at 13 s. A checkpoint (38 s) and `restore --new-epoch --from-archive` (19 s) on one of them gave a cluster that served a balance at position 12,717,847. The first
missing position had been applied **1.77 s** before the kill. The archive's lag in that run was 1.1 to 1.8 s.

## What stands in the way

- **The target is not shown:** 2 s for the archive and the subscribers through both faults, with every row checked. A start of 153 machines for 8 shards failed, and the later fixes have not run at this size.
- The archive waits for its slowest span. In the second run the median span took 1.3 to 2.2 times as long as west's in the first. Starved workers, members and store servers all took part, and their shares were not measured.
- A takeover adds about 1 s: 0.46 for the succession, and a span again. Handing over finished spans would remove the second part.
- The replicas of a shard forward to each other, so the starved ones still delay subscribers. [The other open points](subscribers-at-peak.md#what-stands-in-the-way) were not attempted.

## Rehearsals

| Machines | Load | Outcome |
|---|---|---|
| 26 of 2 cores, without delays | 100,000 tx/s offered, and all nodes killed | A checkpoint and `restore --new-epoch --from-archive` gave a cluster that served a balance at the archive's end. |
| 44, mostly of 2 cores, at the same round trips between regions | 20,000 tx/s, 900 subscribers on 4 shards, a writer's kill and a region's loss | No violation, with every row checked. The archive's lag was 1.2 to 1.5 s with spans of 1 s, 1.9 s at the loss, and 2.2 s for the last transactions after the load. A row came at most 1.5 s after its acknowledgement. |

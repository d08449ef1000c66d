# Statement queries take turns and report progress

## Problem

With 150 banks at once, no statement finished: a query waited longer than its timeout of 2 s, and the one reader thread built only answers that nobody awaited ([bug](bugs/statement-retries-multiply-the-work.md)).

## Options

Only the last of each group was built.

| Question | Option | Verdict |
|---|---|---|
| How a client keeps waiting | A longer timeout | It delays failover from a hung disk, and released clients leave after 2.5 s of silence anyway |
| | Admit by the expected wait, and refuse the rest | Each refusal costs a new TLS connection, and those took half of the CPU time in the failing run. Nobody has a turn. |
| | **`Receipt` frames while a query is throttled or makes progress** | Clients since 0.3.0 enable and skip them, so no message is new |
| How the reader learns that nobody waits | Another type for `DeferredAnswer` | It breaks state machines that implement `defer_query`. A standard channel does not show its sender that the receiver is gone. |
| | **`defer_monitored_query`, which calls `defer_query` by default** | One weak pointer carries both progress and abandonment |
| Where a query waits | In the replica's queue of throttled queries | Its turns are those of all answers, so a bank that polls balances would always be last for statements |
| | Behind the indexer, with its copy of the open segment | Up to 40 MB for each waiting query |
| | **Before that copy is made** | The copy may then be of a later position, so the page is cut at the query's own |
| How long a turn is | A time limit | Pages would depend on the machine's load, and most of the time is spent after the pages are chosen |
| | **A limit of bytes, divided by the number of waiting clients over 16** | A turn of all clients takes about 16 full queries. The limit is never below the query's fixed cost, which would otherwise dominate. |

Unlimited progress would keep clients on a replica that is slow but not stopped. So progress is at least 8 MiB or one finished query in 2 s, and that of other queries counts for only 6 s.

## Results

A local cluster of 6 nodes and its clients on 3 shared CPUs, built with `opt-level = 1`, at a load average of 190 to 260 on 32 CPUs. 150 banks have 256 accounts each, and 6 million transfers in all. The client is that of 0.4.0, and all
outputs were equal. The figures are the replicas' CPU seconds, from three alternating runs; the last two rows are from one.

| Statements | Before | After |
|---|---|---|
| One account, 20 times | 0.71, 0.69, 0.56 | 0.68, 0.69, 0.58 |
| 3 banks, one at a time | 2.7, 2.3, 2.2 | 2.7, 3.2, 2.2 |
| 20 banks, ten at a time | 16.3, 15.2, 13.1 | 16.7, 16.9, 14.2 |
| 150 banks, ten at a time | | 104, in 53 s |
| 150 banks at once | All fail | 207, in 98 s; none fails |

So short turns double the work when 150 banks wait. Smaller batches share fewer blocks, and each searches the open segment again; the two parts were not measured separately.

## Limits

- Beyond 4,096 segments, the accounts of a batch no longer share their reads. Removing that limit needs a client that reads windows of positions and buffers them.
- A query still copies its accounts' entries from the open segment on the indexer's thread.

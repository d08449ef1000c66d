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

## Limits

- Beyond 4,096 segments, the accounts of a batch no longer share their reads. Removing that limit needs a client that reads windows of positions and buffers them.
- A query still copies its accounts' entries from the open segment on the indexer's thread.

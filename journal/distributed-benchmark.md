# Checking a run on several machines

## Problem

The local check loads every replica's trace and every call into one process: more than 100 bytes per transaction,
from files on one disk. On separate machines the records are spread out, only a few megabytes can be collected, and a
run of 10 minutes at 1.5 million per second has 900 million transactions.

## Options

| Option | Moves | Outcome |
|---|---|---|
| Collect traces and calls, and run the local check | 16 bytes per transaction per replica, and 40 per call | Not built: 136 GB for a billion with 6 replicas |
| One tail per bank | Only visible transactions, but the replica scans the order once per bank | Not built: a replica serves 64 tails, and a filtered tail shows no gap |
| Each part hashes its answers per bank and one slice of the order; the merge compares sums | The order once in total | Not built: a mismatch names no transaction, and one unanswered call makes the sums incomparable. Reading the order did become the limit, and a variant of this is now `--sums`; see `separate-machines.md`. |
| Verify against a live tail and drop the records | Constant memory | Not built: it reads the order before later faults, so it misses a transaction that a power cut removes afterwards, and the tails would load the measured cluster |
| **Each part streams the whole order after the load** | The order once per part | Chosen |

The check sorts each bank's postings by stated position and merges them with the stream, so it needs 4 bytes per
posting beside the 40-byte records. Sorting the records by sequence number in place also removed a temporary copy of
32 bytes per posting from the report's arithmetic.

Parts need a common end of the order, or their counts cannot add up. A stable head is no proof that the others have
finished: one may be cut off and still retrying. So each part submits a marker and reads until it has seen all
markers. The same reasoning removed the separate step that opens the accounts: deduplication makes it safe for every
part to submit them. Their submission times must then be ignored for P6, because another part may have been first.

For P6 between machines, extreme times per block of positions would grow with the order and lose resolution at low
rates. Extreme positions per 10 ms depend only on the duration.

## Measurements

One run each, on a busy machine (32 cores, load average about 27).

| Run | Result |
|---|---|
| Synthetic, 60 million, 1 part of 3 | index 0.09 s, check 6.8 s, 844 MiB |
| Synthetic, 1 billion, 1 part of 12 | index 0.27 s, check 53.5 s, 3,501 MiB |
| Loopback, 100,000 per second for 30 s, 3 parts; a lane node killed, one paused for 2 s, one emptied, a replica killed | No violation, none unanswered; check 1.9 to 2.4 s; longest result gap 70 ms; slowest acknowledgement 1.1 s |

The synthetic postings are already in order of position, so the index time is a lower bound. On the cluster the check
ran at a seventh of the synthetic rate with three parts; that time includes reading the order from the lanes and
waiting for the replicas, and was not broken down.

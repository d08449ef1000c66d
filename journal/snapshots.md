# Snapshots

## Problem

A replica replayed from position 0 at each start, so lanes could never trim, and 10 minutes of peak load
(225 GB) could not be caught up. A snapshot must not stall apply for more than a few rounds of 8 ms, but
writing the ledger's 160 MB into fresh pages took 0.5 s on the development machine, and 41 to 54 ms into
pages that the allocator had retained.

## Taking the ledger's snapshot

Only the last option was built. The figures of the others are derived.

| Option | Verdict |
|---|---|
| Copy the rows, and write the copy on a thread | The stall above |
| `fork` | Copies page tables in a process with threads and huge pages; each first write then copies 2 MiB |
| Copy a block of 4,096 rows at its first write | A round at peak writes 24,000 rows over 2,442 blocks, so it copies nearly all of them at once |
| A second ledger on another thread | Doubles the CPU time and the memory all the time |
| Log each old value, and copy a block when it is read or its log reaches 2,048 records | Chosen |

Measured once with `ledger_bench` on a busy machine: the start takes 41 µs, a part 96 µs on average and
261 µs at most. Transfers take 234 ns during a snapshot, against 100 ns before it. Outside a snapshot the
cost is one bounds check per write: 10.0 million transfers/s, against 10.3 to 12.2 million in earlier runs
at another load of the machine. These were not timed alternately.

An interest run writes every row, so it copies the unwritten blocks first: 51 ms instead of 10 ms, with
retained pages. Abandoning the snapshot instead would have made a request for an exact position fail.

The old format stated the number of runs first, and its writer sorted all ranges. Both need a pass over
everything before the first byte. The header now has the account count, a run has at most 65,536 accounts,
and the table keeps its ranges in an ordered map.

## Identical snapshots

A lane's cursor was its last consumed entry. A new leader can append more skips for a round that is
already closed, so that entry depended on what had arrived. The cursor is now the first entry of the last
round. The simulator compares the manifests of each round between all replicas.

## Transfer

- The delay from the snapshot's round to its restore becomes replay from the lanes' disks: 375 MB per second
  at peak. A periodic snapshot is 30 s old on average, so a fresh one is usually far cheaper, and is written
  eight times as fast as a periodic one.
- Reporting the donor's oldest leased snapshot would not keep the log, since any two regions permit
  trimming. The receiver therefore sends the lanes a hold of its own.
- A donor that has just diverged does not know it yet, and its copy would outvote the one correct replica
  of three. Waiting for the donor's own comparison does not work, because one stuck peer pins the compared
  position. The receiver asks the other peers for their hashes instead, and fresh snapshots are taken at the
  rounds after which every replica takes a sample.

## A wrong guess

Replay was first suspended for a whole download, which was given up after 3 s without a donor. One of 3,000
random runs missed the 2 s bound on delivery: the donor lost power just after its offer, while replay would
have taken milliseconds. Before that, the same replica had lost 3 s on a snapshot that was deleted between
the offer and the request. Replay now continues whenever no chunk has arrived for 0.5 s, and a replica that
has made an offer keeps two more snapshots for 1 s.

With both replicas of a region away for 25 s at 75,000 tx/s, each requested a fresh snapshot and then did
not download it: 160 MB from another region is not half the cost of about 570 MB of replay. They caught up
in 5.8 s. Acknowledgement latency was not measurable in either laggard run, because the machine was
overloaded and the load generator missed its schedule.

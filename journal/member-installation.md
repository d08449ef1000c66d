# Catching up a member after trimming

## Problem

Appends cannot catch up a member whose log ends below the leader's retained log. It needs a checkpoint,
which is small, and the lane's ID records, which are 32 bytes each and may number billions. At 32 MiB/s a
billion take 16 minutes (derived), far longer than any log retention.

## When the member votes

| Option | For | Against |
|---|---|---|
| IDs first, then the checkpoint | One atomic step; no member ever lacks IDs | The log moves on during the copy, so it needs repeated passes. A voter that was only away counts as live but cannot commit for minutes, which breaks P4. |
| Checkpoint first, promotion after the IDs | "Is a voter" means "is replaced" | The lane tolerates no other fault during the copy, and a second lost disk stops it for good. |
| **Checkpoint first, vote at once, IDs afterwards** | The lane tolerates a fault again within seconds | A leader may lack IDs, and `status` must show a second condition. |

These were compared by reasoning; only the last was built. It holds the same data on the same disks at every
moment as the second one, and survives more.

A leader that lacks IDs stalls no other lane, but its own postings would wait for the copy. It therefore asks
its followers for one that has them, and transfers the lane. Keeping such a member from being elected would be
wrong: its log may be the only up-to-date one.

## Which checkpoint

The first idea was the leader's latest checkpoint, which needs no extra state. But the follower never gets the
entries before it. Three quick replacements would delete entries that no snapshot or archive covers yet. The
leader sends a base checkpoint instead: an older one that the trimming rule has passed. It is stored with the
node's checkpoint, because a restarted leader may need that very follower before any new snapshot can exist.

## Why trimming waits for a majority's IDs

"Each member trims only what its own index holds" looks sufficient, since a committed entry is on a majority.
It is not: installing a checkpoint discards a log, including batches that had no position yet or were only in a
memtable. Two members that install in turn can leave such IDs on one disk. Members therefore report how far
their index is durable and complete, and a base checkpoint never passes what a majority has reported.

## How the records enter the index

| Option | Verdict |
|---|---|
| Insert chunks through the memtable | Chunks are in key order, so each flush would cover a narrow key range. All of its records would share a few home pages and filter blocks, and look-ups would scan them. |
| Send slices of positions, which have uniform keys | The donor would scan a whole run for each slice. |
| Copy run files | Runs differ between members and vanish in merges: no change of donor, and the donor must pin files. |
| **Stage in key order, then write one run** | Writes each record twice. The cursor is one key, valid on any donor. |

The staging file needs no sync and no manifest write per chunk, because any intact prefix of it is a valid cursor.

A gap is named by log indexes and by positions. Records hold only positions, so those select them. But an
upper bound on positions need not be tight, and two disjoint gaps could then seem to overlap and refuse each
other for ever. Indexes decide whether a donor holds a gap.

## Measured

One release run on a busy AMD EPYC virtual machine copied 20 million IDs between two indexes in one process, from
7 cached runs. A chunk took 0.5 ms to export and 1.1 ms to stage. Writing the run took 20.6 s, which is its pacing.
One chunk per round trip limits a lane to 550,000 IDs/s at 30 ms and 205,000 at 80 ms (derived).

## A lost gap

Seeds 25222, 56903 and 62867 of 100,000 failed, the second with a voter that lacked an ID. In the one that was
traced, a member installed a checkpoint whose last batch had no position yet, so its gap was pending. A second
checkpoint with the same last batch replaced the entry that stated the position, and was ignored as already known.
The member never recorded the gap, claimed the IDs, and served an empty chunk to a peer. The second checkpoint now
records it, and an insert before a pending gap stops the node. All three seeds pass.

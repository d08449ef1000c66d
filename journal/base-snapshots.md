# Trimming to a base snapshot

## Problem

With `history = "discard"`, the lanes trimmed once two regions had a snapshot and *one* index had stored the statements. Nobody read anything back, and nothing
was kept from which to rebuild. Results could be recomputed only from position 0, and statements only from the balances in earlier segments. Six expected
failures and two losses without a test followed from that:

| Case | Now |
|---|---|
| [A damaged account block prevents a rebuild](bugs/damaged-balances-prevent-rebuild.md) | The balances come from a snapshot |
| [Balances from a segment that ends too early](bugs/rebuild-uses-stale-balances.md) | Impossible: no balance is taken from a segment |
| [A result block that no replica has](bugs/lost-result-blocks.md) | Read back before the trim, and recomputed from the base |
| [A statement range that no peer has](bugs/restart-loses-statements.md) | Replayed from the base |
| [The only index returns after a trim](bugs/equal-snapshot-drops-statements.md) | No trim passes its snapshot until two indexes have verified the positions |
| [Two damaged copies of equal length](bugs/shorter-segment-replaces-damaged.md) | Merged by block, with the checksums of the replica's own footer |
| [A lost block keeps all replicas not ready](bugs/lost-result-block-blocks-readiness.md) | Replies state whether they are final |
| [Retained entries without a cursor](bugs/thinned-cursors-hide-retained-history.md) | The lanes trim to a pinned cursor |
| [A stopped replica and a pending gap](bugs/stopped-replica-blocks-trimming.md) | A gap below the verified position holds nothing; a later one waits |

## Design

Up to four replicas per region, and those with statements, each pin a base and one candidate. They read the candidate back with the results and statements since the
*verified position*, and send each other the point that they have reached. The verified position is the second highest of those points: by region for results, and by
replica for statements. A candidate at or below it becomes the base. The position is stored in `standing`, and each replica takes the highest that it hears.

The replica reports to the lanes its last cursor that is `log_retention_s` before the base, and pins it. The lanes' rule, two regions, is unchanged.

## Options

These were compared on paper, not built.

| Option | Why not |
|---|---|
| Each replica advances its own base, and the lanes take the second highest | Two replicas that get `statements = true` have bases beyond that of the only, stopped index. The lanes trim the positions between, which nobody has indexed. Closing that needs the exception for gaps below the trimmed end again. |
| The base itself is `log_retention_s` old | With one candidate the logs hold up to twice the retention, and otherwise the replica keeps several aged snapshots. A cursor costs a few bytes. |
| The lanes keep subtracting `log_retention_s` | Their first entry then has no cursor, so a part of the promised time is unreadable |
| With one replica or one index, require one copy | A single bad block then loses data that has no other source. The lanes wait instead. |
| A field in the status message for the wait and the lost blocks | Released clients could not decode it. `status` derives the cause from the existing fields, and metrics have the rest. |
| Keeping an unreadable last segment under its name | A later start no longer knows where its confirmed positions end. The bound is in the name of the `.rejected` file instead. |

## What failed

- One of 300 simulator seeds never ended. A suspended replica closes all scans in each pass, and its repair opened one again in the same pass, whose request made a further pass due.
  It now repairs nothing while it is suspended.
- The first test on processes blocked only `segment.tmp` on two replicas. They copied the segments through `backfill.tmp`, and the base rightly advanced.

## Checks

On a busy machine, clusters that 0.2.0 and 0.3.0 had trimmed started with this code, served the same statement of 300 transfers, answered retries as duplicates, and trimmed again.
Nothing was measured under a high load. Seven changes that each disable one rule made eight of the new tests fail.

## Cost

- **Availability.** Admission and delivery do not change. Trimming waits while fewer than two regions verify results or fewer than two replicas verify statements, so a
  cluster with one replica or one index never trims, and one with two stops trimming during any outage of either. The disk then fills, and refuses writes.
- **Latency.** None on the path of a transaction. A base follows its snapshot by the confirmation, the read, and up to three polls of 100 ms.
- **Reads.** Each new segment file, result block and candidate snapshot once, on at most four replicas per region plus those with statements. The open segment is written, and so
  read, again for each snapshot. A restart reads one snapshot and the positions since the verified one again.
- **Code.** 1343 lines added and 543 deleted, without tests. The read-back, the block repair and the cause in `status` are new, so this is no net deletion.
- **Disk.** Two more snapshots while the base waits, and usually none otherwise.
- **Rebuilds.** Without a snapshot before it and without a peer's copy, a gap in the statements is replayed from position 0, where the segments' balances allowed a start at the gap.
  Under `"keep"` and `"archive"` that takes as long as a replay of the order up to there, and a second ledger in memory.

## Limits

- The read-back goes through the page cache. It finds missing, truncated and wrongly written files, but not a device that has lost what it acknowledged.
- Damage to the same block of both copies, after the trim, is a loss. So is the loss of the disks of all replicas with statements.
- The block repair needs files of the same first position and kind. Others are kept side by side, as before.

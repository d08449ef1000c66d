# Checkpoints in the archive

## Problem

A restore read the whole archive three times: in `plan`, on each lane node, and on the first replica. After a day at 1.5 million tx/s that was at least 13 hours (extrapolated).
Nothing could be deleted, and a restore could only go to the end.

## Who writes a checkpoint

These were compared on paper.

| Option | Verdict |
|---|---|
| Replicas upload snapshots, results and statements, and lane nodes their ID runs | The runs of 33 nodes end at no common position, so a restore must filter them. Each merge uploads its records again. Runs and statement segments differ between nodes, so no second node can confirm their bytes. Lane nodes would need write access to the store. |
| Lane nodes export ID records by position range | Equal on all members, but an export scans merged runs, whose size grows with history, on the disk that serves admission |
| **A command computes it from the previous checkpoint and the archive** | Chosen. The cut is exact, it costs no node anything, and it depends on no run format. Its output is deterministic, so verification is a second run. |

The price is two more replays of every transaction, a scheduler, and a copy of `id-hash-key` on that machine. With statements, 4 cores only just keep up with the peak.

Both processes run on one machine and from one binary. That finds a flipped bit or a failed temporary file, but not a bug. Results and the state are also compared with those that two replicas archived;
ID records and statements have no such second source.

## Format

- **A manifest lists only what it adds.** A full list would have 2.3 million parts after a day at peak, written again every few minutes. A restore reads all manifests instead.
- **Manifests are numbered and created conditionally**, as segments are. With names by content, a prune could delete a part that a concurrent checkpoint on another branch needs.
- **A checkpoint names its last segment's hash.** A restore that discards segments then needs no step that invalidates checkpoints.
- **IDs are in position order, in two classes.** With one class, the operator's own opaque IDs would keep every part for ever. An ID dated over a week ahead counts as permanent for the same reason.
- Sorting at checkpoint time was rejected: a day has 15,000 parts per lane, too many for one merge, so the restore sorts anyway.

## Loading IDs

The first version fed the parts to `insert_batch`. That was wrong as well as slow: the repair of a damaged index assumes that flushed runs have ascending positions, and the two classes interleave.
It was found by reading, before it ran. The restore now writes runs above level 0 directly, 16 million records each, on four threads.

| Path | IDs per second |
|---|--:|
| Replay of blocks through `insert_batch`, unpaced; 18 million of 259 bytes into two nodes, one run | 3.2 million per node |
| Runs from a checkpoint; 60 million, to disk, three runs | 18.7 to 19.0 million |
| The same to `tmpfs` | 16.3 to 22.0 million |

That is 0.70 GB/s, where `dd` with a sync wrote 1.1: 63%, below the aim of 70%. It used 8 to 9 s of CPU in 3.2 s, and six runs leave two of four threads idle in the second wave.

## Restore time

`benchmarks/restore.sh`, on 4 cores of a machine with a load average above 100. Sums of the command, with its fixed 3 s, and the nodes' start.

| History, with 6.6 million unexpired IDs | With checkpoints, s | Without, s |
|---|---|---|
| 6.6 million | 5.4, 5.9, 5.4 | 8.8, 8.3, 6.6 |
| 60.6 million | 5.6, 6.0, 5.2 | 19.6, 18.3, 18.9 |

The medians differ by a factor of 1.03, and of 1.07 without the fixed wait. Replicas with statements were not part of this: their load grows with history unless `statement_limit_mib` bounds it.

## A restore to a position

Positions must ascend along the chain, so the later segments have to go. They are copied and deleted from the last one down, which leaves a valid archive after every step.

| For a position inside a segment | Verdict |
|---|---|
| Round down to the segment's end | It loses up to a second that the operator wanted to keep |
| Write a shorter segment, then the restore segment | A crash between them leaves a head whose lane entries match the old logs but whose position does not. An old cluster would confirm and continue it. |
| Delete the segment, then append the restore segment | After a crash between them, the archive ends before the position, and the command cannot be repeated |
| **Overwrite it with a restore segment that has blocks** | Chosen |

## Pruning

Deleting segments frees their numbers, on which the conditional write relied. A writer that pauses between reading the predecessor and creating its segment could start a second chain in the hole.
It therefore lists the start marker after each append: one more request a second. Readers look at the marker only after a failure.

## Replicas

| Option | Verdict |
|---|---|
| `restore apply` writes the snapshot | It cannot know the node's state machine, and a replica refuses another's snapshot |
| Every empty replica loads the newest checkpoint at its start | The archive may hold another order of the same cluster, which only the lanes can show. The replica would serve its results as confirmed. |
| A command `archive load` | Written, and deleted before it ran: the same risk, and a directory without a generation |
| **The replica stores a head that the lanes have confirmed, restarts, and loads** | Chosen. `restore apply` stores the same request. |

## A replica's own statements

The load first replaced the directory if every checkpoint had statements, and otherwise imported nothing into one that had a segment. [A review](test-review-0.4.0-growth.md) suspected three faults of that choice.
All three reproduced on real processes, in `tests/cluster/checkpoints/statements.rs`. Each needs a checkpoint from a cluster file without statements, such as a scheduler's old copy.

| Case | Before | Now |
|---|---|---|
| The replicas load a checkpoint, and a prune to a later one without statements precedes their replay | **18,050 positions were lost** on all three | They keep them |
| Their own segments end before the archive's start | A gap that a checkpoint could fill | Filled |
| They have lost their snapshots and the file `confirmed` | No statements at all | Those of the checkpoints. Their own files stay quarantined until the operator renames them. |

| Option | Verdict |
|---|---|
| Only let `prune` refuse a checkpoint without statements | A scheduler with an old cluster file prunes with that file too |
| Keep the segments after the checkpoint, and replace the earlier ones | A third rule for one choice, which leaves the gap |
| Release quarantined segments whose closing balances equal the checkpoint's | Another order of the same payments has the same balances |
| **Insert the segments through the catalog, as a peer's** | Chosen. It removes a file only once verified ones cover it. |

The load now reads the replica's own segments once, so that a damaged block does not count as a copy, and downloads only the checkpoints that they do not cover. It needs no second directory.
Each insertion is linear in the number of segments; that was not measured at a day's size. `prune` got the refusal too, since it deletes the only backup of those statements.

The first test of the loss passed without the fix. It waited for the log line of any load, and the replicas of a new cluster can load a checkpoint that is written in their first seconds, with a needless restart. It now counts the loads.

## What failed

- The request first held the cluster file's epoch, and `--new-epoch` wrote it from the file as it was before the restore. Replicas ignored it and replayed from 0. The tests passed, because their
  replicas keep statements or met a pruned archive, and loaded after a restart. The first benchmark showed it.
- A replica that started without a snapshot counted as empty, and replaced its statements by those of the checkpoints even if these lacked some. With pruned history that lost them.
  An independent review found it. The load now looks at the directory, and removes the old snapshots only once it has read everything.
- The statements' backfill took the positions of earlier checkpoints for a gap, and logged an error in each command.

## Not done

- A replica with a snapshot does not fill a gap in its statements from the checkpoints. The operator must remove its snapshots.
- A replacement lane node still copies IDs from its peers. From a checkpoint, its index would be ahead of its empty log, and would lack records by a horizon that the log has not synced. Recovery assumes neither.
- The simulator prunes under a running cluster, but has no restore from the archive. Process tests and the audit cover that; the archive's tests interrupt a prune and a rollback after every write.
- `restore --to-position` was killed at ten times by hand, and each repetition succeeded. All ten fell before its first change to the archive. Nothing ran on separate machines, or with a power loss. S3 was run once by hand, on SeaweedFS.

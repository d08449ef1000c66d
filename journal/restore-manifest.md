# One restore manifest instead of the nodes' backup check

## Problem

A cold restore ran on one machine at a time, so no step saw all directories. The first command put a round and a term into the bits of the generation ID, the
others compared their age with that, and the nodes then exchanged terms, log ends and start rounds before they voted. That check had 1,003 lines and more than a dozen bug entries, of which
most were caused by the fix of another. Seven expected failures remained:

| Class | Cases |
|---|---|
| Loss | A backup that was extracted a second time voted again. An old majority that reached no restored node kept acknowledging. |
| Wrong positions | A deposed leader beside an earlier and an empty member; a later majority of 0.2.0 beside an empty member |
| Outage | Three kinds of valid backup waited or were refused |

Each had a proof that the nodes could not tell two cases apart. Those proofs held for the reports that the nodes exchanged. The directories differ: the other lanes have recorded
positions that count the true leader's batches, and `lane recover` already compared those.

## Design

[A later test](test-review-0.4.0-restore.md) added a checksum of the contents, and widened the fence to former members.

`inspect` writes an inventory per directory, `plan` compares all of them once, and `apply` makes the most up-to-date member of each lane its only voter, with the entry of `lane recover`.
[The manual](../docs/recovery-internals.md#the-restore-manifest) has the checks. The planner is in the `lane` crate and has no I/O, so the simulator's restores run it, half of them without one member's backup.

| Question | Option | Verdict |
|---|---|---|
| When is the manifest made? | By a new `backup` command | Existing backups would stay unsafe. Rejected by reasoning. |
| | At the restore, from what every release has stored | Chosen |
| Who votes? | All inspected members, as in the backup | An election could choose a log other than the compared one. Equal logs would need the missing entries in the manifest, without a bound. Rejected by reasoning. |
| | The selected member alone; the others rejoin as learners | Chosen. It needs no new rule in consensus. |
| What binds a manifest to a directory? | Markers in the archive and beside the cluster file | The old way. A new machine has neither. |
| | A hash of the inventory, compared again at `apply` | A second extraction has the same contents, and a node could run between the steps. Rejected by reasoning. |
| | A nonce file with its fingerprint, beside which the node refuses to start | Chosen. It is also the durable fence, and `apply` compares nothing again. |
| | The existing `incomplete-restore` marker as that file | A restore from the archive deletes the files beside that marker, so it would have deleted an inspected backup. Rejected by reading. |
| How is the old majority stopped? | A message that fences running nodes | One mistaken command would stop a live cluster, which the restore has so far spared. A running majority now causes a refusal. |
| | An unanswered address counts as stopped | The old way, and the loss above |
| | An inventory counts as a fence | It may be from another machine with copied credentials. It counts only if the node's address is one of that machine's. |
| | A revoked certificate counts as a statement | A routine rotation leaves revoked certificates too, so all of the node's must be revoked. |

- **A minority needs a flag.** One directory per lane suffices for a consistent order. But the old procedure began with `restore NAME --new-epoch` on one node, which would then silently discard the other
  members' later entries. So `plan` wants a majority of each lane's voters, or `--allow-minority`.
- **The first lost position** first followed only the last round with a proven commit in every lane. An idle lane records its commit every 200 rounds, so that can be 1.6 s early. Two more proofs were added: the aggregators' rule (a
  majority has synced the entry during its term), and an order point that the proven batches alone reproduce. Without the first, `complete_backup_keeps_the_whole_order` fails.
- **The commit index on disk is not all that a member knows.** Heartbeats advance it without a record, and the ID index keeps the result. An inventory takes the higher one.
- **Positions are read from disk.** `lane recover` sees only those of cached entries, and [ignored the others](bugs/recovery-keeps-other-lanes-positions.md). Both commands now refuse if an unknown position may count an unproven batch.
- **A pending restore of 0.3.0** would have voted unchecked after the upgrade. The node recognizes its file, and refuses to start.

## Checks

`crates/lane/tests/restore` runs consensus members with real batches and positions. It fails if a position below the first lost one changes, or any that a committed entry states.

| 300 random restores, each node from one of | Accepted | Wrong positions |
|---|--:|--:|
| One backup, without one random node | 300 | 0 |
| One backup, 40% of the nodes empty | 265 | 0 |
| Two backups | 269 | 0 |
| Two backups, 20% empty | 256 | 0 |
| Three backups | 270 | 0 |
| Three backups, 20% empty | 254 | 0 |

Most mixed backups are accepted, because the latest directories of every lane agree. The cluster then continues their later order.

| Rule removed from the planner | Failing tests of 12 |
|---|--:|
| The merge must give the recorded positions | 2 |
| Each log has closed the complete rounds | 1 |
| Each log confirms the low watermark, and no position is unknown | 1 |
| Equal counts are no proof | 1 |
| A mark needs a majority | 4 |
| Each committed hash is in the selected log | **0** |

The last rule never applies within one Raft history. It got a test of its own, with a member whose commits an unrecorded recovery had discarded.

In the simulator, 1,200 new seeds with 326 restores passed. Its oracle had required a majority of the members for every commit. It now accepts a majority of the voters between a restore and the return of enough of them,
unless the commit has a new batch. Backups that the binaries of 0.1.0, 0.2.0 and 0.3.0 wrote kept all 203 positions, and answered all 200 retries with them.

Seeds 9895 and 9903 of a longer run then failed the oracle's unchanged rule for answers. The sole voter had committed a batch that only it held, recorded its position, and answered a retry from its ID index.
Admission had refused only new IDs, after `lane recover` too. Retries and lookups must wait until the addition of enough voters is committed. Withholding the position from the log instead was rejected by
reasoning: the low watermark would stall, and all other lanes would become `busy` during a long catch-up.

## Cost

Code: 2,542 lines deleted and 1,653 added, with moved ones on both sides. The estimate for the new code had been 600. Tests and simulator: 1,729 deleted and 1,255 added.

| Six processes on 4 cores of a busy machine, 12 lanes, loopback, three alternating runs | 0.3.0 (release build) | Manifest (development build) |
|---|---|---|
| `restore --new-epoch` | 0.15 to 0.53 s | 0.15 to 0.72 s |
| From the start of the nodes to the first acknowledgement | 0.32 to 0.73 s | 0.29 to 0.51 s |

The difference is within the noise. A cold restore with an archive no longer waits 3 s. A running cluster writes one file less at each start.

- The operator visits each lane node twice, and copies the inventories and the manifest.
- **The selected member must start**, and a lane admits nothing until a second member has caught up. If the selected one is lost before that, the restore is repeated without it. The old check survived that loss by itself.
  With two voters of three, the loss of either needs `lane recover`.
- A restore from the archive on several machines reads the archive once more, in `plan`. Lane nodes no longer need write access to it.
- A machine whose `address` is translated cannot be fenced, and needs a revocation.

## What no command can know

- An operator who revokes a running node, or gives it a successor at another address, states that it is gone. An old majority of such nodes keeps acknowledging until it reaches a restored node or the archive.
- A block-level snapshot that is taken between `inspect` and `apply`, and rolled back in place later, has the same token. Applying the manifest again would give a second vote.
- Directories of 0.2.0 and earlier record no forced recovery. A lost member's old disk among them is recognized only if its last commit is after the selected log's checkpoint.

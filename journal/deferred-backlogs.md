# A voter confirms new entries before it has its backlog

## Problem

[A crash beside a voter that was catching up or starved](bug-lagging-voter-delays-failover.md) stopped the whole order until that voter had copied its backlog: 2 to 13 s, against a promise of 2 s.
Two rounds had shortened the copy. No rate can bound it, since the backlog has no bound.

## Options

All were compared by reading; only the last was built.

| Option | Verdict |
|---|---|
| The voter confirms only the headers of new entries | An acknowledged batch would be on one disk. |
| It installs the newest checkpoint, as behind a trimmed log | The model has already checked that, but the skipped entries never get their copy back. Each later installation can lose another. |
| Holes in the write-ahead log's index | Locations, cold segments, packing, trimming, feeds and the ID index all assume ascending indexes. |
| A second log, which the leader sends again once the first has reached it | The simplest, but a starved link must then carry twice the live rate. |
| **A second log in memory, whose records the write-ahead log only replays, and which the voter copies itself** | Chosen. It costs memory and a second write of the fragment. |

[The docs](../docs/failover.md#deferred-backlogs) have the steps, and `crates/lane/src/consensus/holes.rs` the invariants. These choices kept it small:

- **The last fragment is the member's log.** Appends, votes, marks and membership are unchanged, and see what they would see after an installation. Only the readers of stored entries select the contiguous log.
- **The offer changes nothing on the leader.** Its cursor moves when the follower confirms the checkpoint. The transport drops the offer below cluster version 4, so the role needs no gate of its own.
- **Fragments form a list.** A starved voter's fragment falls behind again once the lane no longer needs it. Replacing that fragment would remove a copy of acknowledged entries.
- **A member with a hole is never elected.** It would lack IDs and could feed nobody. Votes already carried entries to a candidate, for a removed voter. No vote reads a disk: whatever follows the longest contiguous
  log of a majority is in a fragment, and so in memory.
- **No node checkpoint beside a fragment.** The manifest would otherwise hold up to 1 GiB, or replay would need a second starting point.

"Synced on a majority" keeps its meaning for each entry. What changes is that no single follower need hold them all. After the loss of the leader's disk, the old entries come from one follower and the new ones from the other.

## The model

The model runs the production code, with offers and merges as further actions. It got two properties, which it checks after every step: a majority of the disks stores each committed entry, and
each majority with a hole elects a leader after a reboot.

| Finding | By | Fix |
|---|---|---|
| With five members, a voter whose fragment added nothing to a candidate refused its pre-vote, although a third had the entries. Nobody was elected. | `hole_simulation_with_five_members`, within 500,000 steps | A member compares a candidate with its contiguous log. |
| After a reboot, each member requires the longest log that its disk check has found. If that has a hole, nobody campaigns. | Reading, after the first finding. The check now sets those bounds. | `HoleNotice` tells the peers that this log cannot campaign. |
| Two followers that had taken turns, with two fragments each, elected nobody. A merge copied an earlier fragment only as far as its holder knew it to be committed, and the peer's next one started a few entries later. | A model reading the change. The random executions had not reached four holes; `alternating_holes` starts with five. | A candidate also adopts the rest of such a fragment. `alternating_holes` fails without that. |
| At first a follower did so too. After a restart, a stale rest of a later term could replace backlog entries, which the leader would not send again. No entry is lost, since a majority holds a hole without this member, but the hole would stay until the next term. | The same model, by reading. It was not reproduced. | Only a candidate adopts, and its term resets the leader's progress. |

It found no violation of safety. Seven exhaustive configurations have 7,000 to 1.4 million states, and four random ones 4 million steps together. A restart with asynchronous syncs and a batch did not finish in 200 s, so only the random executions combine all three.

## The simulator

Of the first 2,000 ordinary seeds, 28 opened a hole, since their load is light. The seeds from 2⁴⁰ on therefore open holes between their other faults, and the oracle counts a fragment as a copy only of its own entries.

Two of the first 1,200 found a follower that stayed behind for good. It had restarted and merged an old fragment without getting an append, so its reply stated index 0. The leader took that for a reply from before the hole, and kept
withholding appends. Any reply without fragments now ends that state: `member_that_merges_an_outdated_fragment_gets_the_later_entries`.

## The queue before the offer

With fragments alone, the gap beside a slow link still exceeded 2 s. The offer, and even the leader's silence, waited behind the backlog that was already in flight: up to 64 MiB per lane.
So each backlog now has a window. Simulated gaps in seconds:

| Version | A link of 3 MB/s, the leader crashes | Starved for 3 s | Starved for 14 s |
|---|--:|--:|--:|
| Before | Over 2 | 1.3 to 1.6 | 5.9 to 7.4 after 12 s |
| A window from 1 MiB that doubles until the queue is 300 ms; an offer after 200 ms | Over 2 | 1.09 | 2.65 |
| A window of the measured rate times 100 ms; an offer after 100 ms | 1.00 | 1.50 | 1.83 |
| An offer at once; the piled-up entries before the backlog, in messages of 32 KiB | 0.76 | 1.01 | 1.45 |

- Doubling overshoots: the queue shows one round trip late, when the window has doubled again.
- The first offers depended on what the leader had sent. With small entries and lost appends it has sent everything, and 50 seeds never opened a hole. Offers that depended on what the follower had synced
  went to every follower of a new leader. On a saturated link, one run then had a gap of 2.5 s. They now depend on both that and its last rejection.
- A model testing real processes found gaps of 3 s with 24 lanes, and of up to 8 s with 64, on a disk of 4 MB/s. Each lane started with 256 KiB, and took the others' queue for its least latency. The lanes now divide the first window, and all share a limit of 300 ms.
- Below cluster version 4 the window only prolongs the stall: 22 instead of over 48 MiB in the first 250 ms. It is lifted once an append that followed the offer is confirmed without a fragment.

## Real processes

`workloads/crash-beside-backlog.toml` has 3 lane nodes and 6 lanes. One node's link carries 5 of 12 MB/s for 14 s, and then another node is killed. One run each, on 4 cores of a very busy machine and a tmpfs,
before the last changes to the offers and windows: the longest gap was **36.4 s before and 1.1 s after**. The holes were filled within 37 s, and the check found no violation.

A model that tested the change also found that a member with a hole counted as ready, so a rolling restart went on. Readiness now follows the contiguous log.

The same model found that `restore plan --allow-minority` refused a sole survivor with a hole, because the inventory stated the fragment's commit index. It now states that of the contiguous log.

## What remains

- **The only complete member fails** while the third has just returned. That one needs the whole fragment before it can lead. A leader with a hole could close rounds meanwhile, but admit nothing.
  `crash_of_the_only_complete_member_delays_no_delivery` is expected to fail.
- **A full fragment** stops its lane until the hole is filled. The backlog's share of a saturated link rises with the fragment, so the order slows down first. No test reaches the limit.
- **A follower whose path or syncs take over 300 ms more than a round trip** gets almost no backlog for at least 2 s, until its window's limit is lifted.
- **`lane recover` cannot join a fragment to another member's log.** With five members and two survivors that needs a restore from the archive.
- On saturated CPUs, a model that tested real processes saw gaps of 2.0 to 2.8 s. In the longest, the leader resigned 20 ms before the voter deferred, and the voter pushed its vote to the dead member.
- `restore plan` does not count a directory with a fragment as a voter's. With two of them, its refusal asks for inventories that it has.
- A candidate adopts part of a fragment only if that part ends in a later term than its own log. Over 8 MiB of an earlier term, against a deposed leader's suffix, would wait for the absent member.

# Partly open: a crash beside a member that catches up

**Found by** a model checking the clients' record under faults.

**How it showed.** After a pause of one member for 22 s and the crash of another, no call was acknowledged for 5 s. The backlog was about 1 GB.

**Cause.** The lane commits nothing until the returned voter has its whole backlog, and the leader paced that at 256 MiB/s although the whole order waited.

**Fix.** A voter of a lane whose commits have stalled is not paced. With 0.9 to 1.2 GB, the gap fell from 5.1 s to between 1.6 and 1.9 s, in three runs on a busy machine.

**Test.** `voter_that_the_order_waits_for_gets_its_backlog_without_pacing`.

**What remains.** The gap is the time that disks and links need for the backlog, so a larger one still exceeds 2 s.
`crash_beside_a_voter_whose_disk_needs_seconds_for_its_backlog_delays_no_delivery` is expected to fail.

| Option, not built | Why not |
|---|---|
| Install a checkpoint in place of the backlog | Entries that no snapshot or archive covers would stay on one running disk, and so would their IDs. |
| Confirm new entries first, and copy the backlog afterwards | It is the only complete fix. It needs logs with holes, in the write-ahead log, the votes and the feeds. |
| Send faster while the lane still commits | It delays live traffic, and does not help if the crash comes just after the return. |

The gaps of 2.5 s beside a stuttering node and 2.4 s beside a paused relay, in [one audit](promise-audit.md), have no isolated cause.

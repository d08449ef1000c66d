# A crash beside a member that catches up

**Closed** from cluster version 4 on, by [deferred backlogs](deferred-backlogs.md). Its tests are `crash_beside_a_voter_whose_disk_needs_seconds_for_its_backlog_delays_no_delivery`,
`crash_beside_a_member_that_has_long_been_starved_delays_no_delivery` and those in `scenarios/holes.rs`. The rest of this page describes the earlier, partial fix.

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

## On separate machines

36 lane nodes, 1.5 million tx/s, and all of west killed from 20 s to 80 s. Nothing was acknowledged for 13 s after the kill, and for 4 s after the return. Both gaps came from lanes 10, 23 and 30, which share
east-11, central-11 and west-11. This is one run, read from logs and from samples 5 s apart; inferences are marked.

| Time, s | Facts | Inference |
|---|---|---|
| Before 20 | East-11 had 2.6 of 4 cores stolen, and received 20 MB/s, where three lanes carry about 31. It was 0.5 s behind at 5 s. | It lacked about 190 MB at the kill. |
| 20 to 34 | All 12 failovers took under 0.4 s. East-11, now the only follower, still received 17 to 20 MB/s. Central-11 resigned lane 30 twice, which then had no leader for 2 s each time. | The order waited for that backlog: this bug. |
| 40 to 85 | The cluster acknowledged 0.4 to 1.7 million a second. Central-11 received 177 to 261 MB/s, and the others 16 to 72. | It refused what east-11 could not take, and clients sent it again and again. No metric tells the [append window](egress-budget.md#the-append-window) from the limit on pending bytes. |
| 85 to 90 | Central-11 was 727 ms late. West-11, a minute behind, kept pushing its votes. Central-11 campaigned again each time, and transferred two lanes to east-11. | A lane with stalled commits sends every voter's backlog unpaced, also one that cannot help for a minute. That added to the lateness. |

Not built: no vote for lateness from a member that is catching up; no pacing exemption for a voter that is further behind than the one that the lane waits for; gateways that stop forwarding to a lane that answers `busy`.

# The lanes' disks filled although trimming was on

Models testing growth and upgrades showed the first four cases on `7601c1c2`, and read the next three from the code. The simulator found the last.
The figures are from single runs on four shared cores, at 20 MB/s of payments. The scenarios are in `full_disks.rs`, unless another file is named.

## A slow download held the logs without a limit

- **Symptom.** An emptied replica downloaded 40 million accounts at 5 MB/s. All disks of 1,800 MiB were full after 60 to 90 s.
- **Fix.** A lane node ignores every hold while fewer than two segments and its reserve are free. The logs now take at most 1,237 MiB, and no payment fails.
- **Rejected.**
  - A limit in bytes or seconds. Any value is too large for some disk, and too small for the transfer of some state.
  - A share of the disk. On a large disk that is 90% full of other data, no large transfer could end.
  - No hold while the replica receives less than the stream. It cannot tell its link from a busy donor, and would not cover replicas of 0.4.0 or the archive's replay.
- **Cost.** Such a replica finishes a download that it cannot continue, and starts another.
- **Test.** `slow_download_fills_no_disk`.

## A large snapshot outlasted its interval

- **Symptom.** With 67 million accounts and an interval of 30 s, disks of 1.15 times the documented size were full after 115 s.
- **Cause.** The rate was a fixed 32 MiB/s, so every second snapshot was omitted, and the formula ignored a snapshot's duration.
- **Fix.** The rate follows the last snapshot's size, so that it ends within a quarter of the interval. An overdue one gets 256 MiB/s. The logs now take 1,226 MiB, of 1,955.
- **Cost.** Above 30 million accounts, the default interval writes faster than before: 143 MB/s at the ledger's limit.
- **Test.** `large_snapshots_end_within_half_of_their_interval`.
- **Limit.** Beside a lane node, snapshots are written with a niceness of 10. With about nine runnable threads per core, that thread got 2% of a core, and the disks filled in both of these cases.

## Members that restarted on full disks never trimmed

- **Cause.** A node reported no durable IDs until its first new checkpoint had them all. That needed the position of the last batch, so a commit, so a write.
- **Fix.** Recovery starts from the stored checkpoint's indexes, if the ID index has its batches. Payments resume 9 s after the archive has space.
  Without a restart that took 35 s, since a late order throttled the feeds to 16 MiB/s; a full disk no longer does.
- **Rejected.** Reporting each lane's last durable batch: an idle lane's may be hours old. Letting elections use the reserve: a leader writes in every round, and trimming needs none.
- **Test.** `members_that_restart_on_full_disks_trim_once_the_archive_returns`, also with a loss of power.

## A later cluster file on one replica stopped the base

- **Cause.** Any later revision counted as a list of unknown replicas with statements, also in the last report of a stopped replica.
- **Fix.** Unknown replicas matter only to one that knows none with statements, since more of them can only raise the second highest end. A replica whose own file lists none
  reports revision 0, which needs no new message. An outdated replica follows the verified position of the peers that know the list.
- **Tests.** In `base_snapshot.rs`: `later_cluster_file_of_a_running_or_stopped_peer_blocks_no_trimming`, and
  `replica_does_not_advance_its_base_while_only_a_peers_later_cluster_file_lists_statements`. The second replaces a test that required the wait for any revision.

## A long restore lost its hold

- **Cause.** A restore blocks the thread that renews the hold, which ended after 15 s. The replica also took its lag from the head that it knew before the restore, so the lag seemed to have doubled at once.
- **Fix.** A hold outlasts its last renewal by a further eight times the duration for which it has named the same indexes, up to 3 minutes. The slowest restore measured, of single accounts,
  takes four times as long as the fastest download. The replica measures its lag for 2 s after a restore. A duration in the message would be exact, but would need a wire version.
- **Cost.** A replica that dies during a download holds the log for up to 195 s, as far as the disk has space.
- **Test.** `restore_that_takes_longer_than_its_download_needs_one_snapshot`.

## Two timeouts that ignored the state's size

A fresh snapshot got 4 s, and now gets 1 s more per 128 MiB. A replica that could not store a snapshot asked for another every 2.4 s and held the logs; it now releases them and backs off to 32 s. Neither has a test.

## No replica verified the archive's head in a stalled order

- **Symptom.** The scenario for the restart still failed after its fix. The writer had archived the whole backlog in one segment, and only it reported that. The others said that the log ends before the archive's end.
- **Cause.** A probe confirms a head by a later committed entry of each lane, and full disks commit none. On real processes the archive had caught up over many segments, whose probes succeeded.
- **Fix.** A head that equals the cursor of the replica's own stream is verified, once each lane has committed an entry of that stream.
- **Limit.** A replica that restarts from a snapshot of the very last round has no such entry. Another replica of its region, or two other regions, must then report.

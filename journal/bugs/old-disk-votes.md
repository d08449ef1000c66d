# A disk that had lost acknowledged entries voted

Closed by [disk proofs](../disk-proofs.md).

The documents stated it as a limit, and a model then showed it on processes.

## How it showed

Members A and M commit 10 postings while B is down. All nodes stop, M loses those entries, and all but A start. M and B elected a leader, and gave all 10 positions to other postings.

| M's disk | The replicas | Before | Now |
|---|---|---|---|
| `cp -a` of an older copy over it | Down during the postings | 10 reassigned | M is a copy |
| Its log rolled back in place | Empty | 10 reassigned | The lane waits for A |
| Its log's tail zeroed, as by a torn write | Empty | 10 reassigned | The lane waits for A |
| Its log rolled back in place | Down since 20 s before that older state | 10 reassigned | The lane waits for A |
| Its log rolled back in place | Down since just before it | 10 reassigned | The same; see below |

## Causes and fixes

| Cause | Fix | Test |
|---|---|---|
| `cp -a` keeps inodes and birth times, and restores modification times | It also truncates each file. `overwrite-marker` has space reserved beyond its end, which only a truncation frees. A marker without it is replaced, and the new one's time enters the fingerprint. | `each_copy_over_a_directory_changes_its_fingerprint_for_good` |
| Any answer of an aggregator and a replica completed the quorum | While a member is away, one must be a witness: a replica, or an aggregator that has had this node's marks, whose frontier is within 4 s of entries of the disk's last order point | `empty_replicas_and_restarted_aggregators_confirm_no_disk`, `replicas_that_stopped_long_before_the_end_of_a_disk_do_not_confirm_it` |
| A replica learns a stopped lane's frontier from M and B, and would confirm them with it | It reports and stores the frontier from before its start, until 8 summaries have raised that lane's | The same two, which failed with the previous row alone |
| With all members running, M required only A's recorded commit, which is behind the acknowledgements | For 1 s it requires the longest log among the voters that answered | `member_that_lost_its_last_sync_elects_no_shorter_log_than_that_of_a_running_peer` |

| Other ways to recognize `cp -a` | Result, by reasoning |
|---|---|
| The change time, as in 0.1.0 | `chown` of all nodes stops the cluster. |
| A marker that each start creates again | Misses a copy of the running process. |
| A marker whose name follows the log | Costs a rename per sync, and fails copies of a running node. |
| A symbolic link, which `cp -a` creates again | Copy tools that follow links pass it, and some fail on it. |

The first rule compared a witness with the commit index. A model that tested it stalled the order for 16 s: the other lanes committed beyond the replicas' feed credit, and an intact
majority then found no witness. `replicas_are_witnesses_after_a_stall_of_the_order` covers that.

## Cost

- A lane with a member away and no witness waits. That needs a restart of all aggregators that had the node's marks, and replicas that are all empty, down or more than 4 s of entries behind. Starting the absent member, even empty, ends the wait.
- A lane that has held no election now needs an aggregator and a replica too, if a member is away.
- If the holder of the longest log fails just after its answer, the election is up to 1 s later.
- A probe reply has one more field, and a data directory one more file of 128 KiB.

## What remains, and why no fix exists

Take a run X in which A and M commit an entry `e` at time `t`, which neither B nor any witness that answers later has seen or stored. M's disk then returns, block for block, to its state before `t`. A, and every process that saw `e` and has kept it, stays away.

Take a run Y that equals X until `t`. In Y, M loses power at `t`, before it syncs `e`, and A's region is lost for good. Nothing was committed, and M's disk is intact.

Every running process has the same disk and memory, and gets the same messages, in both runs, so it acts the same. In Y, M and B are an intact majority, and P9 requires them to continue. So they continue in X too, without `e`. A longer
wait for other witnesses moves the bound, but must end, since in Y those may be in the lost region. The same argument covers a holder that answers and fails before it is elected: in Y its last entries were never committed.

Damage that zeroes a sector of the last group leaves the bytes of a write that the power loss in Y tore, so it is the same case. `rollback_to_where_all_witnesses_stopped_elects_nobody` shows it, as an expected failure.

## Damage in a cold segment

A node votes before its scrub has read its cold segments. On processes it voted, found the damage, and the lane waited for the other holder; no position moved. Its vote depends on its term and on the end of its log, which are replayed and verified at the start, so it still refuses every
log that lacks the damaged entries. If it is elected, no member gets those entries from it without their checksums; it finds the damage and takes a new incarnation, and the lane waits for another holder. A scrub before each vote would not
close the window, since a sector can fail just after it was read, and would make a restart as long as the history. `second_data_fault_during_a_scrub_moves_nothing_acknowledged` covers it.

## A backup from before the marker

`cp -a` of a backup that 0.2.0 or earlier wrote left `overwrite-marker` untouched, so it counted as a rollback in place. A model testing the fix showed the loss on processes, with witnesses that had
missed the entries. The first start now upgrades the ID index manifest before it creates the marker. An outdated manifest beside a marker therefore proves a copy, and no crash can produce that pair
(`backup_of_an_earlier_release_over_an_upgraded_directory_is_a_copy`).

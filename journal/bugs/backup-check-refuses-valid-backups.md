# The backup check stopped or refused valid backups

**Closed:** [one restore manifest](../restore-manifest.md) has replaced this mechanism, and its limits.

- **Found by** a model testing the [backup check](slightly-later-directory-votes.md) on processes. All three were regressions of that fix.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| The node with the longest log crashed before the first election, and nothing was ordered again | Its peers had raised their bounds to its uncommitted entries | A bound rises only to the shortest prefix with the peer's commit, the reported complete rounds, and a term that the member has missed | `restored_lanes_survive_the_loss_of_the_longest_log_before_the_first_election` |
| A node that started late stayed refused as "not of one backup" | An empty member counted as lower, and so did one that had passed without raising its bound | A member raises its bound until its first vote. It then stores which restored log its lane has committed, and one such report suffices. Only restored members can cause the refusal | `late_node_passes_after_another_lane_has_continued_with_an_empty_member` |
| After `lane recover`, the other lanes stayed refused | Only the recovered node was exempt | The only voter reports its log as committed. The round of the superseded epoch no longer counts | `other_lanes_pass_after_a_forced_recovery_of_a_restored_lane` |

The bound used to enter the disk check, which runs once. It now applies to each vote and pre-vote, so it can rise after a pass.

A model testing this fix found a further regression: a late node never passed if the member whose log the lanes had continued was lost. A node stopped evaluating reports
when the last one said `Committed`, without merging that one. `late_node_passes_after_the_loss_of_the_member_whose_log_was_continued` depends on the order of those reports, and failed in 1 of 2 runs
without the fix. The tester's case failed in 4 of 4, and passes in 3 of 3.

## Elections before and after the restore

The first two were found by reasoning, and the third on processes by a model testing the restore procedures, in 3 of 3 runs.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| The member that was being elected at the backup was lost before the first election, and the lane needed another restore | To exclude a missed term, a member promised to elect only a log with an entry of it | It promises only the term: a vote in that term or a lower one does not count, and the candidate tries a later one | `backup_from_an_election_survives_the_loss_of_the_elected_member` |
| The first leader was lost before its first commit, and a late member waited | A bound was frozen at the first vote | A member stores the lowest term and the shortest log that it has voted for, and raises its bound up to those at any time. Every candidate of a valid backup holds all commits. | `late_member_passes_after_the_first_leader_is_lost_before_its_first_commit` |
| The elected member started late, after its voter had crashed, and waited | The same, for the term | The same | `late_elected_member_passes_after_the_loss_of_its_voter` |
| A member had missed the last election of all its lanes, and waited for the absent third | Its peer looked like a later directory | Only a peer that states more of the order than the epoch, and a commit of a missed term, counts as later | `member_that_missed_the_last_election_passes_without_the_third` |

The first two tests were of single rules. They now run consensus members behind their checks, deterministically, as does `member_stores_the_committed_log_of_the_last_report` for the
regression above. `valid_backup_survives_the_loss_of_any_node_at_any_time` passes seeds 0 to 9,999, and runs 300. Of 30,000 seeds of an earlier version, one showed the first wait below.
The audit and the process tests no longer avoid backups during elections.

Rejected, by reasoning: a large step of all terms at the restore, after which an unchecked node only votes and follows until its lanes commit. That is exact within a lane. But
a log also states positions that depend on the other lanes, so the bounds and the reports would all have stayed.

## What stays open

Without a [start round](restore-waits-for-absent-region.md), as in a backup of 0.2.0, a member that missed an election waits for an absent node in two cases. Starting that node, even empty, ends the wait, and the log says so.

- It missed a commit of that election, and an election of each common lane, and its peer states more of the order than the node that started the epoch. A later directory gives the same reports.
  A timeout was rejected: it would adopt a later directory whenever nodes start slowly. Test: `epoch_of_a_member_that_missed_the_last_election_starts_without_the_third`.
- The peer does not host some lane, of which no running majority and no recorded commit has closed the peer's round. This is the cost of [another fix](later-directory-starts-epoch.md).

## Cost

Some bytes per lane in `wal/restored`, which is not released, and one sync of it before a lane's first vote. A restored node keeps asking its peers every 50 ms until their bounds are committed.

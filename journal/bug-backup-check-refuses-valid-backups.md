# The backup check stopped or refused valid backups

- **Found by** a model testing the [backup check](bug-slightly-later-directory-votes.md) on processes. All three were regressions of that fix.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| The node with the longest log crashed before the first election, and nothing was ordered again | Its peers had raised their bounds to its uncommitted entries | A bound rises only to the shortest prefix with the peer's commit, the reported complete rounds, and a term that the member has missed | `restored_lanes_survive_the_loss_of_the_longest_log_before_the_first_election` |
| A node that started late stayed refused as "not of one backup" | An empty member counted as lower, and so did one that had passed without raising its bound | A member raises its bound until its first vote. It then stores which restored log its lane has committed, and one such report suffices. Only restored members can cause the refusal | `late_node_passes_after_another_lane_has_continued_with_an_empty_member` |
| After `lane recover`, the other lanes stayed refused | Only the recovered node was exempt | The only voter reports its log as committed. The round of the superseded epoch no longer counts | `other_lanes_pass_after_a_forced_recovery_of_a_restored_lane` |

The bound used to enter the disk check, which runs once. It now applies to each vote and pre-vote, so it can rise after a pass.

A model testing this fix found a further regression: a late node never passed if the member whose log the lanes had continued was lost. A node stopped evaluating reports
when the last one said `Committed`, without merging that one. `late_node_passes_after_the_loss_of_the_member_whose_log_was_continued` depends on the order of those reports, and failed in 1 of 2 runs
without the fix. The tester's case failed in 4 of 4, and passes in 3 of 3.

## What stays open

Each is an outage, and the node logs the remedy.

- **The backup was taken during an election, and the elected member is lost before the first election after the restore.** A member that missed that term has promised to elect only a log with an entry of it. If the third
  member voted without receiving one, the backup must be restored again. Withdrawing the promise unconditionally would let the lane use a lower term, and the absent member would then overwrite its commits. Raising the member's term instead
  might be safe, but needs a change of the consensus, and was not tried. Test: `backup_from_an_election_survives_the_loss_of_the_elected_member`.
- **A lane's first leader is lost before a peer has learned of its first commit, which takes about 100 ms, and the third member has yet to pass.** If that member knows more than the peer's bound, it waits. A later directory gives the same reports,
  and the lost leader may have used its indexes again. Test: `late_member_passes_after_the_first_leader_is_lost_before_its_first_commit`.
- **A member missed the last election of all its lanes, and the third is absent.** The lane waits until that one starts, empty or restored. A timeout was rejected: it would adopt a later directory whenever nodes start slowly.
  Tests that restore without a member first wait until no election is due.

The first two were found by reasoning, and their tests are of the rules, not of processes.

## Cost

One byte per lane in `wal/restored`, which is not released. A restored node keeps asking its peers every 50 ms until their bounds are committed.

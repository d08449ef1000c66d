# Two later directories passed the backup check

**Closed:** [one restore manifest](../restore-manifest.md) has replaced this mechanism, and its limits.

- **Found by** a model testing the [backup check](later-directory-starts-epoch.md) on processes. It was a regression of that fix.
- **How it showed:** two lanes on six nodes. The backup held an uncommitted entry of one lane's leader, which the restarted cluster replaced. Two directories were from after that restart: both of the
  other lane, or one of each. Positions below the printed `first_position` were acknowledged again, in 9 of 9 runs.
- **Cause:** a node's own check accepted any bound that had closed its round, but a round does not identify entries. Only a member that raised its bound asked who had closed the round, and a
  later majority needs no such member. With one later directory per lane, a commit proved the round, but the lane continued another log.
- **Fix:** a node requires of each lane the lowest term in which a commit or a majority has closed its round. Without either, it requires the highest term that has closed the round, and passes only if
  empty members complete the majority, or if it holds the round itself, or a node with all its terms and the epoch's does. A directory that is certainly later than the node and the epoch counts as empty,
  so that the others order without it.
- **Tests:** `later_majority_of_a_lane_causes_no_wrong_position` and `later_directory_in_each_lane_causes_no_wrong_position` fail without the fix. The process cases order nothing in 7 of 7 runs.
  `several_later_directories_cause_no_wrong_position` and the two earlier random tests pass seeds 0 to 9,999.
- **Failed attempts:**
  - Accepting only the node's own log in place of a majority. A lagging member of a valid backup then waited for a lost one, in 36 of 10,000 seeds.
  - Counting a directory as empty if it is later than the node, without comparing it with the epoch. That gave a wrong position in 1 of 10,000 seeds.
- **Cost:** the wait below. The reports state one more term, in an unused field.

## What stays open

The [start round](restore-waits-for-absent-region.md) fixes both cases below, except for a backup of 0.2.0 or earlier.

In both cases, one member alone has closed the round and has recorded no commit of it. A valid backup and replaced entries then give the same reports for that lane.

| The lane's other members | Effect | Test |
|---|---|---|
| One lags, and one is absent | The nodes of other lanes wait until the absent one starts, even empty | `valid_backup_starts_without_the_only_record_of_a_commit` |
| One lags, and one is empty | A later majority of another lane passes, and positions are wrong | `later_majority_is_refused_beside_an_empty_member_of_another_lane` |

The wait is common. With six lane nodes that stopped 0.5 s apart and a restore without one region, a model testing this fix met it in 8 of 8 runs, against 0 of 4 on `4cd0bdd`.
The fix stays, because the earlier check gave wrong positions and starting the absent nodes empty ends the wait.

Two attempts prevent the wrong positions, but stop valid backups although all nodes run:

- Never counting an empty member, unless most are empty: 3 of 300 seeds.
- Not counting it while a member of the node's own lanes is silent or a term behind: 23 of 10,000 seeds.

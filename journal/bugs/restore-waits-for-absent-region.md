# A valid backup waited for an absent region

**Closed:** [one restore manifest](../restore-manifest.md) has replaced this mechanism, and its limits.

- **Found by** a model testing the restore procedures. It was a regression of [another fix](later-majority-passes-backup-check.md).
- **How it showed:** six lane nodes stopped 0.5 s apart for a cold backup. A restore without one region ordered nothing until that region started, in 8 of 8 runs.
- **Cause:** one running member had closed the last complete round without a record of its commit, and the other lagged. Directories from before a restart that replaced those entries give the same
  reports. For the same reason, mixed directories passed beside [an empty member](later-directory-starts-epoch.md) or [a still later one](later-directory-counts-as-empty.md).
- **Fix:** once per process, a lane node stores its *start round*: the last round of a log that has an entry of a running leader's term. A cold backup stops all nodes, so a directory that states a later
  complete round is not of a backup before that start. A round counts without a commit or a majority if most members of the lane are proven to be no earlier than some directory that states it.
  Empty members complete a majority only for holders with that proof. A peer that is proven to be no later needs no third member to confirm its term.
- **Tests:** `valid_backup_starts_without_the_only_record_of_a_commit`, `epoch_of_a_member_that_missed_the_last_election_starts_without_the_third`, `valid_backup_starts_without_any_one_node`,
  and on processes `backup_of_regions_that_stopped_in_turn_starts_without_the_second_region`.

| Failures in 10,000 random restores | Before | With the fix | Also with the [exact round](epoch-truncates-its-round.md) |
|---|---|---|---|
| A valid backup without one node waits | 727 | 0 | 0 |
| A valid backup with an empty node is refused | 0 | 0 | 0 |
| The same, if the nodes started just before they stopped | 0 | 57 | 57 |
| Two backups and empty nodes give wrong positions | 15 | 6 | 0 |

- **Rejected**, by reasoning:
  - Storing the known commit at SIGTERM. A follower's last acknowledgements commit after it has exited, and SIGKILL stores nothing.
  - Comparing the times of entries, which depends on the clocks.
- **Failed attempt:** comparing a member only with the checking node's start and the epoch's refused 101 backups instead of 57.
- **Cost:** the file `start-round`, with two synced writes per start, neither on the lane's thread. `wal/restored` and the reports have two more rounds. The refusal below.

## What stays open

| Case | Effect | Test |
|---|---|---|
| A backup of 0.2.0 or earlier has no start round. A start that cannot write the file removes it, until a later write succeeds. | The earlier wait, and the earlier wrong positions | `backup_without_start_rounds_starts_without_the_only_record_of_a_commit`, `later_majority_without_start_rounds_is_refused_beside_an_empty_member` |
| The order ended within about 200 rounds of the nodes' start, and a lane has a lagging and an empty member | A valid backup can be refused. Deleting `start-round` before the restore gives the earlier check. | `backup_from_just_after_a_start_passes_beside_a_lagging_and_an_empty_member` |
| A lane is restored from a deposed leader, a member of an earlier backup and an empty one | Wrong positions. The reports are those of a valid backup with a member that had been down. | `deposed_leader_is_not_continued_beside_an_earlier_and_an_empty_member` |

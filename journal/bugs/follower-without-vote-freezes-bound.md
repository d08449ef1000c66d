# A restored member that followed without a vote never raised its bound

**Closed:** [one restore manifest](../restore-manifest.md) has replaced this mechanism, and its limits.

- **Found by** a model testing the [backup check](backup-check-refuses-valid-backups.md) on processes, in 3 of 3 runs.
- **How it showed:** five members, and a valid backup during an election. Three elected a leader after the restore, and a fourth started later. Two of the three then crashed, and the member that was
  elected at the backup started. It never passed, so nothing was ordered with three intact members.
- **Cause:** a log that had changed without a recorded vote was taken for that of a sole voter, whose bound must not rise. That included every member that started after the election.
- **Fix:** only a sole voter freezes its bound, as soon as it has passed. A follower without a vote raises its bound as far as a vote for its present term and log would allow.
- **Test:** `late_elected_member_passes_with_a_follower_that_has_not_voted` fails without the fix. The process case passes in 3 of 3 runs.
- **Rejected, by reasoning:** no limit for such a follower. A later directory could raise its bound to entries that the lane will never have, which would invalidate its votes.
- **Cost:** none known.

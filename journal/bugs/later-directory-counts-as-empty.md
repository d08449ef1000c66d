# Directories from three times passed the backup check

**Closed:** [one restore manifest](../restore-manifest.md) has replaced this mechanism, and its limits.

- **Found by** a model testing the fixes of the [backup check](later-majority-passes-backup-check.md) and of commit times.
- **How it showed:** two lanes on six nodes, none empty. The backup holds uncommitted entries of the first lane's leader, which the restarted cluster replaced. Two directories of the second lane
  are from after that restart, and one of the first lane is later still. Positions below the printed `first_position` were acknowledged again in 3 of 8 runs on processes, and in one of them
  all replicas halted. The other runs ordered nothing.
- **Cause:** `list_backup_reports` replaces the latest directory's report with an empty one. `find_closing_term` then counts that member as a possible holder of the uncommitted entries,
  and misses its commit of the round in a higher term.
- **Fix:** beside a member that counts as empty, a log counts only if the [start round](restore-waits-for-absent-region.md) proves that it is of no earlier backup.
  Directories of 0.2.0 lack that, and keep the bug.
- **Test:** `directories_from_three_backups_cause_no_wrong_position` fails without the fix. Its case then reassigns a position in 20 of 20 seeds, and in none if that member's directory is from either
  earlier time. A first version, which took the third backup 300 ticks sooner, did not fail.

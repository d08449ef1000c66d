# The backup check omitted the epoch's last rounds

**Closed:** [one restore manifest](../restore-manifest.md) has replaced this mechanism, and its limits.

- **Found by** the model that added the [start round](restore-waits-for-absent-region.md), with random restores of mixed directories.
- **How it showed:** the directory that started the epoch was from after the backup, and was refused. The others passed, and assigned positions below `first_position` again: in 6 of 10,000 seeds with
  three backups, 6 with two backups and empty nodes, and 2 with two backups and absent nodes. It was not reproduced on processes.
- **Cause:** the `generation_id` stated the round in units of 16, so the check did not require up to 15 rounds of the epoch.
- **Fix:** it states the exact round, modulo 2³², which a node resolves against the round of its own logs. None of those 30,000 seeds fails.
- **Tests:** `mixed_backups_and_empty_nodes_cause_no_wrong_position`, `generation_id_states_the_round_of_its_backup`.
- **Cost:** the command confuses earlier and later directories from a difference of 2³¹ rounds on, which is 199 days at 8 ms. It gives neither a vote.

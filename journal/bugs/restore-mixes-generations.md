# A cold restore admitted a lane directory of another generation

**Closed:** [one restore manifest](../restore-manifest.md) has replaced this mechanism, and its limits.

- **Found by** a model testing the restore procedures, by reading.
- **How it showed:** one backup was restored twice within seconds, and one node kept its directory from between. `restore` gave it a vote, and it never became ready.
- **Cause:** the age check compared only rounds, with a tolerance of 7 s.
- **Fix:** the check value of the `generation_id` also covers the last restored generation whose order the backup's node has. Within the tolerance, a directory of another one is refused.
- **Test:** `cold_restore_refuses_a_directory_of_another_generation`.
- **Limit:** a generation that the cluster file lacks counts as the first. Forced recoveries are not compared.

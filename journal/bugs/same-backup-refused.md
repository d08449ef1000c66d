# A cold restore refused a directory of the same backup

**Closed:** [one restore manifest](../restore-manifest.md) has replaced this mechanism, and its limits.

- **Found by** a model testing the restore procedures.
- **How it showed:** one lane node stopped earlier than the others for a backup, by more than the age check tolerates. An older backup was restored, and then this one. `restore` called that node's
  directory "of an earlier epoch".
- **Cause:** `list_outdated_nodes` required that no epoch had changed the order below the directory's end, and the intermediate restore had.
- **Fix:** the epoch's [check value](restore-mixes-generations.md) identifies the generation of its backup. Only the epochs through the end of that generation count.
- **Test:** `cold_restore_admits_a_node_that_stopped_early_after_a_restore_of_an_older_backup`.

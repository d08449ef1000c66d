# Open: a cold restore refuses a directory of the same backup

- **Found by** a model testing the restore procedures.
- **How it shows:** one lane node stopped earlier than the others for a backup, by more than the age check tolerates. An older backup is restored, and then this one. `restore` calls that node's
  directory "of an earlier epoch".
- **Cause:** `list_outdated_nodes` requires that no epoch has changed the order below the directory's end, and the intermediate restore has.
- **Fix:** none has been tried. The epoch would have to state the generation of its backup, and its ID has no spare bits. Without that, the command cannot
  tell this directory from one whose order the backup has discarded. The refusal loses nothing: the node starts empty and catches up.
- **Test:** `cold_restore_admits_a_node_that_stopped_early_after_a_restore_of_an_older_backup`, an expected failure.

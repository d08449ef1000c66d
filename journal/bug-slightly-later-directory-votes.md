# Open: a cold restore gives a vote to a directory from seconds after the backup

- **Found by** a model testing the restore procedures, by reading.
- **How it shows:** the cluster runs for under 7 s of rounds after a backup, and the operator leaves one lane node's directory in place. `restore` admits it. In one run, that node
  started after the others had ordered new postings, and was not ready within 60 s. In two runs in which all started together, every answer was correct.
- **Cause:** the directory passes the [age check](bug-restore-mixes-directory-ages.md), and has committed entries that the others lack. The restored lanes can use the same terms and indexes
  again. A wrong answer or a loss was not seen, but nothing excludes one.
- **Fix:** none has been tried. A lower tolerance refuses valid backups, and the command often sees only one directory. The restored lanes would need terms above those of the discarded order.
- **Test:** `cold_restore_gives_no_vote_to_a_directory_from_seconds_after_the_backup`, an expected failure. It shows the admission, with an epoch that states no round.

# A cold restore admitted lane directories of different times

**Closed:** [one restore manifest](../restore-manifest.md) has replaced this mechanism, and its limits.

- **Found by** a model reviewing the restore procedures.
- **How it showed:** `restore` gave votes to a directory that the operator had not replaced with the backup. It holds entries and positions that the other lanes have lost.
- **Cause:** the epoch did not state which backup it continues.
- **Fix:** the `generation_id` of a cold restore holds the backup's last complete round. A directory that ends more than 5 s plus 216 rounds later is refused. One that
  ends as much earlier counts as a copy, and the command refuses if it sees that this leaves a lane without a majority.
- **Test:** `cold_restore_gives_votes_only_to_directories_of_one_age`.
- **Failed attempt:** a tolerance of 300 rounds refused valid backups. After a SIGTERM to all nodes at once, their logs ended 400 rounds apart in 6 of 10
  stops (`tolerance_covers_a_graceful_stop`).
- **Rejected:** a new key in the cluster file, which clients of 0.2.0 refuse.
- **Cost:** the epoch must be started on a node that ran until the order stopped. The ID has 17 random bits beside its round and a check value of its epoch.
- **Limit:** logs record the complete round only every 200 rounds, so directories within the tolerance pass as one backup. [The nodes compare those](slightly-later-directory-votes.md).

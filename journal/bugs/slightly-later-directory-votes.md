# A cold restore gave a vote to a directory from seconds after the backup

**Closed:** [one restore manifest](../restore-manifest.md) has replaced this mechanism, and its limits.

- **Found by** a model testing the restore procedures, by reading. The model that fixed it reproduced the wrong answers on processes.
- **How it showed:** the cluster ran for under 7 s of rounds after a backup, and the operator left one lane node's directory in place.

  | Case, with 120 postings after the backup | Before | After |
  |---|---|---|
  | 6 lane nodes, started together | Ready, and 58 answers had wrong positions, in 2 of 2 runs | That node is refused, and the others order |
  | 3 lane nodes; the later one starts the epoch, and starts last | 120 answers had wrong positions | All are refused |

- **Cause:** the directory passes the [age check](restore-mixes-directory-ages.md). Its lanes adopted its logs, whose positions count batches that the other lanes had lost. Or they continued without it, and
  used its terms and indexes again.
- **Fix:** the command often sees one directory, so the nodes compare at their first start. `restore` stores each log's end as the member's election bound. A node exchanges no other message until, in every lane,
  the members whose bound lacks its commit, its term or its complete round are no majority. The epoch's round counts too. An unchecked node raises its bounds to its peers', so that two members of a valid
  backup pass without the third.
- **Tests:** `cold_restore_gives_no_vote_to_a_directory_from_seconds_after_the_backup`, `backup_does_not_continue_an_epoch_that_a_later_directory_has_started`, and those of `backup_check`. The first
  used to read the command's output, which cannot tell; it now starts the node.
- **Rejected, by reasoning:**
  - Higher terms after a restore. The later node would keep its commit index, and its lanes their positions.
  - Truncating all logs to the epoch's round. That loses acknowledged postings of the backup, and the ID index cannot undo an insert.
  - Comparing only terms, without bounds. A backup that was taken during an election would need all members.
- **Cost:** the file `wal/restored`, and about two requests at 50 ms intervals at the first start. A member that missed the last election of all its lanes makes its peer wait for the third, which may be empty;
  1 of 4 runs in which a member stopped 1 s early waited. A lane whose longest log is lost before its first election needs another restore. A later directory that hosts every lane is refused, although it did no harm if all started together.
- **Limit:** rounds do not identify entries, so [a later directory that started the epoch](later-directory-starts-epoch.md) could go unnoticed. The simulator does not run the check.
- **Revised** after [a wrong answer](later-directory-passes-beside-empty-nodes.md) and [three regressions](backup-check-refuses-valid-backups.md).

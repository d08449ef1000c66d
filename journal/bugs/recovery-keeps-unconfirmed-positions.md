# `lane recover` stated too high a position, or reused an epoch

- **Found by** a model reviewing the recovery procedures; not shown on processes.
- **How it showed:** with a deposed leader as the remaining member, the epoch began at the highest position that any node knew. Other lanes' logs can have
  that position from the lost successors, whose entries the recovery discards. With a cluster file that lacked an earlier recovery, the command took that epoch's number again.
- **Cause:** the position ignored what the remaining log confirms, and the number ignored the directory's `epochs` file.
- **Fix:** the epoch begins at the highest known position whose round is known to be committed in every recovered log. Its number exceeds those of the file and of the directory.
- **Tests:** `positions_of_uncommitted_rounds_are_not_confirmed` and `epoch_that_the_cluster_file_lacks_is_not_reused`.
- **Cost:** if no replica or running process confirms the log's end, banks check up to 400 rounds again that may be unchanged.

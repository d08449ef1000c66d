# A scheduler's old cluster file, or one lost file, cost the only statements

- **Found by** a model testing the backups.
- **Symptom.** A scheduler whose cluster file was from before `statements = true` wrote checkpoints without statements and pruned to them, so a restore lost those statements. Separately, a replica that had lost
  its snapshots and `statements/confirmed` quarantined its intact segments, although they were the only copy.
- **Cause.** `checkpoint` and `prune` contact no node, and believed their own file. Without a snapshot, a missing confirmation counted as position 0.
- **Fix.** A replica with statements records its file's revision in the archive, and both commands obey a revision above their own. A replica without a snapshot takes the confirmed position from `standing`.
- **Rejected.** "Statements in every checkpoint after the first that has some" misses a scheduler that never had the key, and cannot be switched off.
- **Tests.** `earlier_cluster_file_without_statements_still_requires_them` and `replicas_without_a_confirmation_serve_the_checkpoints_and_keep_their_own_files`.
- **Cost.** One empty object per revision under which such a replica starts.
- **Limit.** If `standing` is lost too, nothing shows that the segments are of this order. They stay on the disk as `*.unconfirmed`.

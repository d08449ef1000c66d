# Statements and results that the checkpoints had stayed unavailable

- **Found by** a model testing the backups.
- **Symptom.** Pruned statements got `HistoryUnavailable` for good after a store outage of 3 s at a restore's first start, or if the lanes started 60 s after the replicas. After any prune, a gap in unpruned history was never
  rebuilt either, nor was a result block that all replicas had damaged. One damaged statement part stopped all balances and results after a restore.
- **Cause.** Only a load at a replica's start read the checkpoints, once, within 60 s, and as a whole. A replay could start only at a snapshot of the replica or at position 0.
- **Fix.** The checkpoints are [a source like a peer](../checkpoints-as-a-source.md). The load writes only the state and the results, leaves the blocks of a damaged result part missing, and falls back to the previous checkpoint
  after a damaged state or manifest. `restore` reads the state.
- **Tests.** The module `backfill::import` of the statements, `blocks_that_no_peer_and_no_replay_gives_are_copied_from_the_checkpoints`, `state_for_a_replay_is_the_nearest_one_that_is_intact_and_unpruned`,
  `query_gives_the_intact_statements_and_results_of_its_range` and `restored_replicas_serve_without_damaged_parts_and_add_them_once_they_are_replaced`.
- **Cost.** A gap that no source has costs two listings of the manifests every 3 s, and with a damaged part the read of its file. While the store fails, a replica with such a gap is not ready, unless the gap was already recorded as missing.

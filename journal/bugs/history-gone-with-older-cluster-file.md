# Existing history was reported as gone to a client with an older cluster file

- **Found by** a model testing the restore procedures.
- **How it showed:** the operator set `statements = true` on an existing replica and removed the one with the full statements. A bank with the earlier file got
  `HistoryUnavailable`.
- **Cause:** `ReplicaList` did not say which replicas keep statements. The client also ignored an unlisted replica once all listed ones lacked the history.
- **Fix:** the response lists the replicas with statements, and the client dials those that its file has. If the cluster has one that the file lacks, the read ends with
  `DeadlineExceeded`.
- **Test:** `statement_is_read_from_a_replica_that_keeps_statements_only_in_the_newer_cluster_file`,
  `history_is_not_reported_as_gone_after_the_cluster_has_added_a_replica`.
- **Cost:** after a replica is added, a client needs the new cluster file to get `HistoryUnavailable`. A client of one replica makes one more request before that error.

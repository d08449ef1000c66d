# An older cluster file got no statements after they had moved to another replica

- **Found by** a model testing the clients.
- **How it showed:** `statement` failed at each deadline, although the file listed the replica that now kept statements.
- **Cause:** the client asked for the current replicas only after `HistoryUnavailable`. A removed replica, or one without statements, never says that.
- **Fix:** after 300 ms without an answer, or if its file has no replica with statements, it asks the other replicas in turn.
- **Failed attempt:** one pass that ended at the first answer. A model testing it found that an outdated replica, or an outage of 1 s, still failed the call.
- **Test:** `statement_is_read_when_no_statement_replica_of_the_older_cluster_file_remains` and `moved_statements_are_found_after_their_replica_was_down`.
- **Cost:** one short connection for each 300 ms that a statement page takes.

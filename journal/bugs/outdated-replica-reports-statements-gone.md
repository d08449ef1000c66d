# An outdated replica made existing statements look gone

- **Found by** a model testing the clients.
- **How it showed:** a bank and the only replica with statements in its file both had an older cluster file. That replica was emptied, and the bank got `HistoryUnavailable`,
  although another replica of its file had since been given all statements.
- **Cause:** the client took the list of replicas from the first one that answered.
- **Fix:** before that error, it asks all other replicas of its file for a newer list.
- **Test:** `statement_is_not_reported_as_gone_by_a_replica_with_the_older_cluster_file`.
- **Cost:** the error takes one more connection per replica, and up to 2 s more while one is silent.
- **Limit:** a change that no reachable replica knows stays unknown to the client.

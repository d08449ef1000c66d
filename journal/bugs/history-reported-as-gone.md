# History that a replica had was reported as gone for good

**Found by** a model testing the clients and connectors.

**How it showed.** While the one complete replica restarted, a statement got HTTP 410 after 0.14 s. A second later it got 200.

**Cause.** Statements and tails each counted answers, not replicas, so the incomplete replica was counted twice. Both also stopped after six.

**Fix.** `NodeLink` keeps the set of replicas that lack the history, dials only the others, up to 16 at a time, and gives the error when the set is complete. A replica whose status names another state machine joins the set.

**Test.** `history_is_unavailable_only_once_every_replica_has_said_so`.

**Cost.** While a replica is down, a read of history that is really gone ends at its deadline as unavailable. Its message names the earliest position of the others.

**Removed replicas.** A model testing the fix found that the same held for good if the client's cluster file listed a removed replica. After the first such answer the client now asks that
replica for its list, on one more connection. Replicas that a newer file lacks join the set, unless that file also has one that the client does not know. The tests are
`history_is_unavailable_for_a_client_whose_file_lists_a_removed_replica` and `history_is_not_reported_as_gone_while_an_unlisted_replica_may_have_it`.

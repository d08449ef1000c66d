# A node with an old cluster file served a revoked or suspended bank

- **Found by** models auditing the documents against the brief.
- **Symptom.** After a successful `client suspend` or `certificate revoke`, each node that lacked the new file ordered the bank's payments and served its reads. An emptied node accepted
  a revoked certificate of the operator until its first link, and in a restored cluster that of any client.
- **Cause.** The commands only wrote a file. An emptied node waited for a peer only to learn its generation, which a restored cluster's file names, and the operator was exempt from that wait.
- **Fix.** The commands [send the table to every node](../enforcing-revocations.md). An empty directory takes a restored generation from a peer too. Until a node with data has answered, the operator
  gets only the node's status. Refusing that too was wrong: the remaining member is stopped during `lane recover`, which then waited for the emptied nodes without end.
  A role discards the requests that it has read in the pass in which their session loses its access; no test forces that interleaving.
- **Test.** `revocations` among the cluster tests.

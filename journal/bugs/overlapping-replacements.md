# Two `node replace` commands gave one lane node two valid certificates

- **Found by** a model testing the operator's commands.
- **Symptom.** Both exited with 0, so two machines could have run under one node ID.
- **Cause.** The command releases the lock while it waits, and did not look again before it issued the certificate.
- **Fix.** It issues none if the node's entry or latest certificate has changed. `certificate rotate --all-nodes` leaves out a node whose certificates are all revoked.
  `rotate --node` issues one, because a stolen key and a cold restore need that, but not while a marker file shows an unfinished `node replace`: it would skip that command's wait.
- **Test.** `node_commands_wait_for_what_the_nodes_run_with` among the cluster tests.
- **Cost.** After the revocation of all of its certificates, a node must be named to get a new one.

# A node that had missed a resumption by 0.2.0 never adopted a later file

- **Found by** a model that tested the access rules across an upgrade.
- **Symptom.** A node was down during `client resume` of 0.2.0, and was upgraded with the earlier file. It refused the bank and ignored every later file. All commands
  that change the directory refused, `client resume` too, and their advice did not help.
- **Cause.** A node [requires a record](emptied-node-forgets-revocation.md) of each resumption. 0.2.0 wrote none, and no command could add it afterwards.
- **Fix.** `client resume` writes a client's first record even if the file does not suspend it. If the directory lacks only suspensions of a node's lower revision, `client resume` and
  `client suspend` work for those clients, and the other commands name them as the remedy.
- **Second fix.** That still refused every other command, an urgent revocation too. A command now gives such a client the state that most of the cluster's nodes have, which changes
  nothing for the bank: it records the resumption, or writes the suspension again. It refuses only without such a majority. `client suspend` writes a client's first record, so no later suspension is ambiguous.
- **Rejected.** Adopting the file without the operator. It has the same bytes as a copy from before the suspension with a raised revision, which would then resume a bank.
  Taking a peer's word would let a stolen key do so. Adopting the file but keeping the suspension: the node would then have the current revision, and each restarting peer would take the suspension from it.
- **Test.** `resumption_without_a_record_blocks_no_later_change` and `repeated_resume_ends_a_suspension_that_was_removed_without_a_record` among the cluster tests.
- **Cost.** Until the next command that writes a revision, the node refuses the bank, and `node wait` names it. The first `client resume` of a client that was never suspended writes a revision.

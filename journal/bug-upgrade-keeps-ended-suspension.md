# A node that had missed a resumption by 0.2.0 never adopted a later file

- **Found by** a model that tested the access rules across an upgrade.
- **Symptom.** A node was down during `client resume` of 0.2.0, and was upgraded with the earlier file. It refused the bank and ignored every later file. All commands
  that change the directory refused, `client resume` too, and their advice did not help.
- **Cause.** A node [requires a record](bugs/emptied-node-forgets-revocation.md) of each resumption. 0.2.0 wrote none, and no command could add it afterwards.
- **Fix.** `client resume` writes a client's first record even if the file does not suspend it. If the directory lacks only suspensions of a node's lower revision, `client resume` and
  `client suspend` work for those clients, and the other commands name them as the remedy.
- **Rejected.** Adopting the file without the operator. It has the same bytes as a copy from before the suspension with a raised revision, which would then resume a bank.
  Taking a peer's word would let a stolen key do so.
- **Test.** `repeated_resume_ends_a_suspension_that_was_removed_without_a_record` among the cluster tests.
- **Cost.** Until the operator repeats the command, the node refuses the bank. The first `client resume` of a client that was never suspended writes a revision.

# An older cluster file undid revocations, suspensions and moves

- **Found by** a model testing the operator's commands. The case of a restart was known.
- **Symptom.** A revoked bank paid again after one node had restarted with an older file, or after the operator had restored the directory from a backup and raised
  `revision`, as `node wait` advised. In such a directory, `node replace` issued the new certificate although no node had revoked the old one.
- **Cause.** Nodes and commands took a higher revision to contain every lower one, and a node remembered no revision across a restart.
- **Fix.** A running node ignores a file that lacks one of its revocations or moves. Each node stores the adopted file with a checksum, on a thread of its own so that no
  disk delays a revocation, and starts with that copy if the given file is older. It therefore still rejoins. A file with a later epoch wins, because a restore may return to its
  backup's nodes and lanes, but keeps the stored revocations. A probe returns the node's revocations, suspensions, moves, restores and node IDs. Every command that
  writes compares them with its file first. `node wait` and `node replace` also wait until the copy is durable.
- **Fixed later.** [An emptied node, and a revision that was raised by hand](emptied-node-forgets-revocation.md).
- **Test.** `outdated_files` among the cluster tests; `a_higher_revision_undoes_no_suspension_no_revocation_and_no_move` and `a_start_selects_the_adopted_file_unless_the_given_one_is_later_or_restored` in `transport`.
- **Cost.** Every node needs a writable data directory. The reply to a probe has two more fields. A command waits 1 s if a node is silent, and about 5 s if all are.

# A final result changed with the primary state machine

**Closed.** The limit below is removed by [the upgrade's guards](../upgrade-guards.md).

- **Found by** a model that operated a cluster by its manual.
- **Symptom.** A transfer got `overdraft_limit_exceeded`. After `settings.state_machine` was set to the `key_value` example and the nodes were restarted, its retry got `duplicate` with `operator_required`:
  the other state machine's code, under the ledger's name for it.
- **Cause.** Results are recomputed from the order, and nothing recorded by which rules. The key counted as one that takes effect at a restart.
- **Fix.** The key is fixed. A running node ignores a file that changes it. Lane nodes and replicas store the name, and do not start with another. The hello of a link covers it, so an emptied node
  with an edited file reaches no other. A restore compares it with the archive's last segment. The name identifies the rules from position 0; a version that takes effect at a position can be an entry of the order under the same name.
- **Rejected.**
  - The name in the layout hash. Identity files store that hash and clients send it, so clusters of another state machine than the ledger would not have opened.
  - `adopted-cluster.toml` alone. It is not written at revision 0, and the manual tells operators to delete it. It only binds the data of earlier releases.
  - A binding in replicas alone. They can all be emptied; the lanes cannot.
  - Permitting a change while the order is empty. A node cannot know that of the other lanes at its start, and `init --state-machine` covers the case.
- **Test.** `change_of_the_primary_state_machine_is_refused_and_changes_no_result`, on real processes.
- **Cost.** One file, and one sync at a node's first start. About 80 lines.
- **Limit.** Data of an earlier release without `adopted-cluster.toml` does not record the primary name, so its first start takes that of the cluster file.

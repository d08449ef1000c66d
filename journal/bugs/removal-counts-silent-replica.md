# `node remove` counted a silent replica of another state machine

- **Found by** a model testing the upgrades.
- **Symptom.** With a key-value replica down, the command left two ledger replicas without a refusal.
- **Cause.** Only a replica that answered with another name was not counted.
- **Fix.** When it removes a replica, it counts only those that answer with the primary name, and names the silent ones.
- **Test.** `node_commands_wait_for_what_the_nodes_run_with`.
- **Cost.** The removal of a replica needs `--reduce-redundancy` while another one that it depends on is down.

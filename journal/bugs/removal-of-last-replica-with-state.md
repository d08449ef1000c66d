# `node remove` removed the only replica that had the ledger

- **Found by** a model testing the operator's commands.
- **Symptom.** With a trimmed log and a new replica that had not started, the command succeeded. The new replica waited for a snapshot for good.
- **Cause.** The command counted the replicas in the cluster file.
- **Fix.** It requires another replica of the same state machine that answers, has not halted, needs no snapshot, has all results, and has applied the removed one's round. For a
  replica that keeps statements, it pages through one account's statement on the others, and refuses if they have a gap that this one may fill. It does not protect a state
  machine other than the cluster file's.
- **Test.** `node_commands_wait_for_what_the_nodes_run_with` and `replica_is_removed_only_once_another_has_its_statements` among the cluster tests.
- **Cost.** A replica of a stopped cluster is removed only with `--force`. A refusal takes 3 s.

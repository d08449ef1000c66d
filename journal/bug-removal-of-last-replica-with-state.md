# `node remove` removed the only replica that had the ledger

- **Found by** a model testing the operator's commands.
- **Symptom.** With a trimmed log and a new replica that had not started, the command succeeded. The new replica waited for a snapshot for good.
- **Cause.** The command counted the replicas in the cluster file.
- **Fix.** It requires another replica of the same state machine that answers, has not halted, needs no snapshot, has all results, and has applied the removed one's round. It does not
  compare statements, or protect a state machine other than the cluster file's.
- **Test.** `node_commands_wait_for_what_the_nodes_run_with` among the cluster tests.
- **Cost.** A replica of a stopped cluster is removed only with `--force`. A refusal takes 3 s.

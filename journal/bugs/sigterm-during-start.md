# SIGTERM during a node's start ended it by the signal

- **Found by** a model testing the operator's procedures.
- **Symptom.** The process did not exit with 0, and logged nothing.
- **Cause.** The handler was installed only after the recovery, by a thread of its own.
- **Fix.** It is installed before the node reads its data. Until the roles start, the node exits with 0 at once, since it leads no lane.
- **Test.** `node_exits_with_0_after_sigterm_during_its_start` among the cluster tests.
- **Cost.** None.

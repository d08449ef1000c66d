# `status` exited with 0 while a role was cut off

- **Found by** a model that cut single links under load.
- **Symptom.** A lane node without aggregators was listed as not ready, but the exit code was 0. A gateway that reached no replica gave no results, and was ready.
- **Cause.** Health required only that each role answers the command. A gateway's readiness considered summaries and leaders, but not results.
- **Fix.** A gateway's silence also counts the time since a replica's results reached the head that it had known before. Any role that is silent for 2 s makes the cluster unhealthy.
  The status messages keep their fields, which clients of 0.2.0 decode. Only the operator receives the silence.
- **Test.** `cluster_with_a_lane_node_that_receives_no_round_is_not_healthy` in `status`; `gateway_that_reaches_no_replica_is_not_ready` among the cluster tests.
- **Cost.** While all replicas are down or over 2 s behind, no node with a gateway is ready.

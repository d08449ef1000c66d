# `node wait` confirmed a change of `rtt_ms` that had no effect

- **Found by** a model testing the operator's commands.
- **Symptom.** A gateway kept throttling a bank until its restart.
- **Cause.** Gateways and lane nodes read `rtt_ms` only at their start, but it was not listed among such keys.
- **Fix.** It is listed, so `node wait` names the restart.
- **Test.** `unusable_cluster_files_leave_the_view_unchanged` in `transport`.
- **Cost.** The ranking of peers also follows `rtt_ms` only after a restart.

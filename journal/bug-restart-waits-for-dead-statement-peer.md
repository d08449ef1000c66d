# Restarted replicas with a missing range wait for a dead statement replica (open)

- **Found by** a model testing the fix of [the readiness of statements](bug-ready-replica-lacks-statements.md), which introduced it.
- **Symptom.** No replica has a range of statements. One statement replica dies, and the others restart with intact disks. They serve results, but are not ready until it starts, even
  empty, or until `node remove --force`.
- **Cause.** The gaps without a source are known only in memory, and a silent peer may have any gap.
- **No fix yet.** A timeout would report a replica as ready while the only copy is on a node that is merely down, which is the earlier loss. Storing the failed gaps needs a new format
  version, and a rule for a peer that has regained the range. It was not tried.
- **Test.** `missing_range_is_not_pending_after_a_restart_with_a_silent_peer`, an expected failure.

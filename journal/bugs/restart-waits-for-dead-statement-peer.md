# Restarted replicas with a missing range waited for a dead statement replica

- **Found by** a model testing the fix of [the readiness of statements](ready-replica-lacks-statements.md), which introduced it.
- **Symptom.** No replica has a range of statements. One statement replica dies, and the others restart with intact disks. They serve results, but are not ready until it starts, even
  empty, or until `node remove --force`.
- **Cause.** The gaps without a source were known only in memory, and a silent peer may have any gap.
- **Fix.** `replica/statements/missing` stores them, with their epoch. A restarted replica still asks every source, so it first copies a range that a running peer has regained. Only silence no
  longer keeps a stored gap pending, just as in a process that had not restarted. A gap leaves the file once it changes.
- **Rejected.** A timeout. It would report a replica as ready while the only copy is on a node that is merely down.
- **Tests.** `missing_range_is_not_pending_after_a_restart_with_a_silent_peer`; for the limits of the rule, `missing_range_that_was_rebuilt_and_lost_again_waits_for_a_silent_peer` and
  `missing_range_of_an_earlier_epoch_waits_for_a_silent_peer`.
- **Cost.** A new file. Readiness after such a restart takes 3 s per gap and silent replica.

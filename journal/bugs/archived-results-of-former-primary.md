# Tails through the archive had the results of a former primary

- **Found by** a model testing replicas.
- **Symptom.** After `settings.state_machine` changed from `key-value` to `ledger`, a tail, an export or a stream of archived positions showed a rejected transfer as `posted`,
  and its recipient could read it.
- **Cause.** A scan took the archive's results whenever the replica was primary now, whichever state machine had written the segment.
- **Fix.** The scan's source passes on results only from a segment that names the replica's own state machine. All others come from its result log.
- **Test.** `archived_results_are_used_only_by_the_state_machine_that_wrote_them`, in `replica-core`.
- **Cost.** None. `lanecast verify` still refuses an archive with the results of two state machines.

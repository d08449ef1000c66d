# Replacing the replicas' disks one by one deleted all statements

- **Found by** a model testing the operator's procedures.
- **Symptom.** With `history = "discard"`, each emptied replica was ready after 1.0 s with 0 of 240 MB of statements, whose copy takes 9 to 12 s. The manual then allows emptying the next one.
- **Cause.** Readiness waited for results, but not for statements. Also, a gap without a source was known by its start, so it stayed final when it grew by positions that a peer had.
- **Fix.** The catalog publishes whether it has an unchecked file, or a gap that a source may still fill. The replica is not ready meanwhile, nor before the indexer has opened the
  directory at its position. A gap is known by both ends. `status` still counts such a replica as serving results.
- **Rejected.** A new field in the status, which the clients of 0.2.0 could not decode. The flag is the top bit of the count of missing result blocks, so they too see a replica that is not ready.
- **Test.** `backfill_is_pending_until_the_replica_has_all_statements`, `gap_without_a_source_is_pending_again_once_it_grows` and `statements_beyond_the_size_limit_are_not_pending` in
  `statements`; `replica_that_rebuilds_statements_serves_results_but_is_not_ready`; `replica_is_removed_only_once_another_has_its_statements` among the cluster tests.
- **Cost.** A replacement lasts as long as the copy. A replica with a gap is not ready while it has less than 1 GiB free, or while only a silent peer may have the gap.
- **Limit.** A damaged block counts only once a read has found it.

# A replica was ready with statements that it held only in memory

- **Found by** a model testing the operator's procedures.
- **Symptom.** One of two statement replicas had under 1 GiB free. `node remove` of the other passed, the cluster was ready, and the next restart lost the statements.
- **Cause.** A failed write of the open segment was no gap until the segment ended, and queries were answered from memory.
- **Fix.** After such a failure the replica is not ready, and refuses pages beyond the stored end, which `node remove` reads. It repeats the write every second, and when it stops.
- **Test.** `statements_that_are_only_in_memory_after_a_snapshot_are_pending_until_they_are_stored`.
- **Cost.** The newest statements are unavailable while no statement replica can write.
- **Missed.** [Trimming did not wait for statements](trim-loses-unstored-statements.md).

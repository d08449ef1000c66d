# After a forced recovery, statements showed discarded transfers

- **Found by** a model testing the recovery procedures.
- **Symptom.** All nodes crashed before a replica stored its frontiers, and `lane recover` discarded positions that its confirmed segments held. Its statement then listed 11 transfers
  that were not in the order, and omitted the real one.
- **Cause.** The replica starts before the recovery, and only a start compared the segments' epoch with the cluster file's. The old files covered the new order's segments, which were not stored.
- **Fix.** A new epoch reaches the index at once. It removes the reassigned positions from the files that it had at its start, and the backfill rebuilds what the replica has applied since.
  A replica that has not yet left its snapshot [checks that](restored-replica-serves-discarded-order.md) too.
- **Tests.** `forced_recovery_after_the_start_removes_the_statements_that_it_has_reassigned` and `forced_recovery_reaches_the_index_and_suspends_a_snapshot_until_the_lanes_confirm_it`.
- **Cost.** A replica keeps its older snapshots open until it has applied a round.
- **Limit.** A replica learns of the epoch from its cluster file, and answers from the old files until it has that.

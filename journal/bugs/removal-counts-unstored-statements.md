# `node remove` counted statements that were only in memory

- **Found by** a model testing the retention of statements.
- **Symptom.** With `history = "discard"`, the lanes had trimmed up to the snapshot of a statement replica, which the operator removed. After a restart, the other statement replica lacked its open segment.
- **Cause.** The verification reported no gap for the unwritten part of the open segment. [The snapshot before a removal](removal-takes-last-usable-snapshot.md) writes that part,
  but the snapshot of any one replica sufficed, and a snapshot completes even if the segment's write fails.
- **Fix.** A replica counts as a copy only if it has stored that snapshot itself. Its verification then reports the positions of a failed write as a gap.
- **Cost.** A wait of up to 120 s for each statement replica that lags.
- **Tests.** `removal_does_not_count_statements_that_are_only_in_memory`, `verification_does_not_count_statements_whose_write_has_failed`.

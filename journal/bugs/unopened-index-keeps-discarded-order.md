# Statements of a discarded order returned after a start without the index

- **Found by** a model testing the operator's procedures.
- **Symptom.** A replica directory from after a restored backup first started without `statements = true`, or with one failed read. After its next restart it was ready, and served the discarded postings.
- **Cause.** A start kept all segments below its snapshot. That snapshot was by then of the new order, which the segments had never followed.
- **Fix.** If `statements/confirmed` has an earlier epoch, the segments end at the first reassigned position, wherever the snapshot is. The last restore is exempt if `standing` shows that the
  snapshot precedes it, since the lanes have then confirmed that snapshot.
- **Rejected.** The same rule without the exemption. A valid backup can extend beyond the restore's first position, and the lanes may trim those rounds before they are indexed again.
- **Tests.** `snapshot_of_a_later_epoch_keeps_no_statements_of_the_discarded_order`, `snapshot_that_has_survived_a_restore_keeps_its_statements_beyond_the_first_position` and
  `index_learns_whether_the_snapshot_is_from_before_the_last_restore`.
- **Cost.** A crash between the first writes of the two files quarantines valid statements beyond the first reassigned position.
- **Missed.** [A divergence, and the directories of 0.2.0](detached-index-keeps-diverged-statements.md).

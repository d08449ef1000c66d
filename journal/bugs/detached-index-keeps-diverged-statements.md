# Wrong statements returned after a run without the index

- **Found by** a model reading the code (a divergence), and a model testing [the earlier fix](unopened-index-keeps-discarded-order.md) (a restored directory of 0.2.0).
- **Symptom.** A replica ran without `statements = true` while its state was replaced or computed again. With the key back, it served the postings of the earlier state.
- **Cause.** A start kept all segments below its snapshot, unless `statements/confirmed` had an earlier epoch. No epoch marks a divergence, and 0.2.0 did not write that file.
- **Fix.** `standing` keeps the lowest position from which the state was replaced, or computed again without an index. The replica opens the next index there first, which quarantines the unconfirmed rest.
- **Rejected.** Quarantining whenever the segments end below the snapshot. That would take all statements of a sole replica after one failed write, and undo an operator's rename.
- **Tests.** `index_learns_from_which_position_the_state_was_replaced_without_it`, `index_learns_from_which_position_the_state_was_computed_again_without_it` and
  `diverged_statements_do_not_survive_a_snapshot_that_was_fetched_without_the_index`, which acts as the replica and therefore makes the new call.
- **Cost.** One more field in the unreleased version 1 of `standing`.

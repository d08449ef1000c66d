# A store's conflict aborted the writer and each successor

**Found by** a model testing the restore procedures.

**How it showed.** After five answers `409` to a segment's conditional write, the writer aborted with `gap in segment`.

**Cause.** `object_store` reports a 409 as "already exists". The append took that for a lost race and returned the unchanged head, but the writer had already dropped the segment's blocks.

**Fix.** A refused write counts as a lost race only if the object exists. The writer keeps its segment and repeats the append until the head changes. A head that ends inside a batch, and a store that claims to have every segment, are failures and no longer panics.

**Test.** `conflict_without_an_object_is_a_failure_and_not_a_lost_race`, `store_that_has_every_segment_is_a_failure` and the scenario `append_that_stores_nothing_is_repeated_without_new_uploads`.

**Cost.** One more request after a lost race.

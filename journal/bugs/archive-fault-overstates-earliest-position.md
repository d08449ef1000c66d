# One damaged block made readers skip the whole archive

- **Found by** a model testing the clients.
- **Symptom.** The error named the archive's end as the earliest position available, although only its first block was damaged.
- **Cause.** Every error of the archive gave that position. A damaged segment also failed each binary search that passed through it.
- **Fix.** The position is the end of the damaged block or segment, or the replica's oldest cursor if that is lower. A search passes over invalid segments.
- **Tests.** `tail_of_a_damaged_block_fails_with_the_end_of_that_block` and `invalid_segment_hides_only_its_own_positions`.
- **The first fix missed** an unreachable store, which still gave the first position that needs no archive. A replica now answers `unavailable` then, so the client retries and skips nothing. The test is `tail_names_no_earliest_position_while_the_store_is_unreachable`.
- **Cost.** With a store that never returns, a tail fails at its deadline, and names the store's error but no position to continue at.

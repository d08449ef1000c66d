# One lost block of results keeps all replicas not ready

Closed by [trimming to a base snapshot](../base-snapshots.md).

- **Found by** a model testing the operator's procedures.
- **Symptom.** With `history = "discard"`, the only copy of a result block is damaged. No replica is ready, and `status` says that no result is served, although all others are.
- **Cause.** Readiness counts every missing block, also [one that is lost for good](lost-result-blocks.md).
- **Failed attempt.** `db0edef7` ignored the missing blocks once every peer had sent an empty reply. A model testing it found that a peer also replies so for one unreadable block, or after a
  passing read error. The replica was then ready, `node remove` of its donor passed, and about 2,900 of 3,000 intact results were lost. That part was undone. A fix needs a reply that lists what the peer lacks.
- **Also needed.** Omitting such blocks from the count would hide the loss from `status`. They need a field of their own, which the clients of 0.2.0 cannot decode.
- **Test.** `replica_is_ready_without_a_result_block_that_no_source_has`, an expected failure.

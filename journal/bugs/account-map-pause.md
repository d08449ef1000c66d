# Every replica paused when the map of sparse accounts doubled

- **Found by** the ledger's benchmark: 881 ms in one `open_accounts`, with 10 million sparse IDs.
- **Cause.** One hash map rehashed all entries at once, at the same position on every replica.
- **Fix.** It has 256 shards of unequal size, which grow at different times. It is never iterated, so digests and snapshots are unchanged.
- **Test.** `batch_of_insertions_rehashes_a_small_part_of_the_map`, which counts rehashed entries.
- **Cost.** One more load per lookup of a sparse account. The benchmark was not repeated.

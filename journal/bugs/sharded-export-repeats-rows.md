# Sharded exports repeated the rows that 0.1.0 had archived

**Found by** a model testing files. `export --shard 1/2` and `2/2` gave 200 rows for 100 payments, and both exited with 0.

**Cause.** The archive of 0.1.0 states no lanes, so replicas put such a batch into every shard. Only a merged tail can drop the repetitions.

**Fix.** The tail of one shard fails at a row without a commit time, which exactly the rows of 0.1.0 lack. The client decides, because a replica cannot tell it from a part of a merged tail.

**Rejected.**
- Computing the lane: it depends on the submitter's home region, which only its certificate states.
- Giving all such batches to one shard: a batch can be in the archive and in a log, so two shards with different sources would repeat or lose it.

**Test.** `single_shard_refuses_a_row_that_may_be_in_every_shard`. **Cost.** Rows of 0.1.0 are refused too while a lane's log still has them.

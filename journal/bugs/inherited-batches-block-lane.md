# A leader that inherited 1,024 indexed batches stayed `busy`

**Found by** a model checking the clients' record under faults.

**How it showed.** After two restarts between checkpoints, every new posting of the lane was `busy` in an idle cluster.

**Cause.** A restart can leave the ID index ahead of the commit index. The leader counted those batches as pending, and only an insert releases them. At the limit no new batch, and so no insert, followed.

**Fix.** A leader inherits only the batches that its ID index lacks.

**Test.** `leader_admits_after_it_inherits_a_full_backlog_that_its_id_index_holds`. The finder's script no longer reaches this state, since a leader without summaries hands over.

# Open: a leader that inherits 1,024 indexed batches stays `busy`

**Found by** a model checking the clients' record under faults.

**How it shows.** After two restarts between checkpoints, every new posting of the lane was `busy` in an idle cluster.

**Cause**, from reading the code. The leader inherits batches that its ID index already holds, and only an insert releases them.

**Fix.** None has been tried.

**Test.** None. The finder's script built the backlog with a leader that was cut off from the aggregators, which now hands over, so it no longer reaches this state.

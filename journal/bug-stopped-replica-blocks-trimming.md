# A stopped replica without statements can stop trimming (open)

- **Found by** a model testing the [trim limit for statements](bug-trim-loses-unstored-statements.md), of which it is a regression.
- **Symptom.** With `history = "discard"`, all statement replicas lack an old, trimmed range that `statements/missing` does not list yet, and another replica is down. No lane trims until it starts.
- **Cause.** The gap stays pending while any replica is silent, and `list_stored_indexes` answers with nothing for any pending gap, also one that the logs no longer have.
- **No fix was tried.** The limit stays, since without it statements were lost. The index could report the end of its pending gaps, to be compared with the trimmed start of the logs.
- **Test.** `reproductions/operations/stopped_replica_blocks_trimming.py`, an expected failure.

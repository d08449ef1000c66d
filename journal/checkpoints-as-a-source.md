# Checkpoints as a source for a running replica

**Problem.** A replica read the checkpoints only in a load at its start. Five ways to miss that load left pruned statements unavailable, and the only remedy was to delete the replica's snapshots.

| Option | Outcome |
|---|---|
| Keep the load, without its time limit, and retry it | Rejected. Each attempt restarts the process, which also interrupts its lanes. It gives no start for a replay, and no results. |
| Give the statements' backfill thread its own connection to the store | Rejected. It cannot know whether the lanes have confirmed the archive, the result repair would need a second one, and a store that hangs would delay the replica's stop. |
| One more archive request, `QueryCheckpoints`, for both repairs | Chosen. The load lost its statement import, and with it the 60 s rule. |

- **Order of sources.** Peers come first, because a store that hangs costs up to 30 s per request. Files come before a replay, which is bound by one CPU.
- **Newest first.** With `statement_limit_mib`, an ascending import would copy the whole history and delete nearly all of it. A descending one ends as soon as the limit removes a segment.
- **A failure is no answer.** A store that fails counts as a silent peer, so the gap stays pending. A query waits until the lanes have confirmed the present head: an older head would hide the checkpoint with the answer.
- **Manifests.** At full load a day has 720 of them with 2.3 million parts, too many to read per request or to keep. The handle keeps about 130 bytes per checkpoint, and reads the one manifest that a query needs.

**Cost.** The import reads 64 MiB and then writes it, so the two no longer overlap as they did in the load. Its rate at full size is not measured. In exchange, results no longer wait for the statements.

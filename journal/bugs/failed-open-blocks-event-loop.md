# A failed open of the statements blocked the replica's event loop

- **Found by** a model testing [the fix that repeats the open](failed-open-stops-statements.md), which had introduced it.
- **Symptom.** A replica that could not read `statements/confirmed` restored a peer's snapshot, and then answered nothing, not even `/health/live`.
- **Cause.** The installation waited on the event loop until the indexer had quarantined the unconfirmed positions, and the indexer was repeating the open.
- **Fix.** It no longer waits. [`standing` has the position](detached-index-keeps-diverged-statements.md) before the snapshot is committed, so a restart completes the quarantine.
- **Tests.** `peers_snapshot_does_not_wait_for_a_directory_that_cannot_be_opened` and `index_that_has_not_followed_a_peers_snapshot_does_so_after_a_restart`.
- **Cost.** If the replica restarts before it is ready, has taken a snapshot or has been confirmed by a peer, it copies the skipped segments again.

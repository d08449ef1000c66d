# A replica of an epoch that the cluster file lacked skipped the check of its snapshot

- **Found by** a model testing the restore procedures, by reading. It was reproduced with the replica's core, not with processes.
- **How it showed:** a restore used a cluster file from before an earlier restore. A replica of that earlier epoch served its snapshot unchecked, if that ended below the new `first_position`.
- **Cause:** that position says nothing about the order of an epoch that neither the file nor the backup knows.
- **Fix:** no position of an unlisted epoch counts as kept, for snapshots and statements alike.
- **Test:** `snapshot_of_an_unlisted_epoch_is_suspended_until_the_lanes_confirm_it`.
- **Cost:** such a replica waits for the lanes, and keeps no statements if it rejects its snapshots.

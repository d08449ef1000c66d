# `lane recover` took an unmounted archive for an empty one

- **Found by** a model testing the restore procedures.
- **How it showed:** the archive's path was an empty mount point on the lane node's machine, and the replicas had lost their disks. The command succeeded, and ten archived positions were assigned again.
- **Cause:** it compared the log only with the archive that it read itself, although every replica reported the real one's end.
- **Fix:** those ends count like every other known end of the order: the log must have closed the round, and must [give the same position](recovery-keeps-other-lanes-positions.md).
- **Rejected:** refusing an empty archive, which is the documented way to state that the archive is lost.
- **Test:** `remaining_member_must_hold_the_order_that_an_empty_replica_finds_in_its_archive`.

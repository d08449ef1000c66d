# A member that was moved out blocked its node's checkpoints

**Found by** a model testing the operator's procedures.

**How it showed.** With the old cluster file, the node took no checkpoint and trimmed nothing, while `lane wait` had succeeded.

**Cause.** A checkpoint waits for the IDs of each lane's last batches, whose positions a removed member never gets. Only a member that its own file no longer listed asked whether it was removed, and was exempt.

**Fix.** A listed member asks too, after 2 s without a leader. Once a peer confirms the removal, it gives up its incarnation and holds nothing back, until it hears a leader again.
It stays in `status` as a member that does not vote.

**Test.** `node_with_the_old_file_keeps_trimming_after_its_removal_and_can_return`.

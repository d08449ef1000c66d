# Partly open: moves stop a lane whose majority runs

**Found by** the simulator's random runs, and by a model that read the rules for moves.

## Two new members wait for each other

**Fixed.**

- **How it showed:** in [seeds 4117399 and 4122564](../checks-of-0.4.0.md#two-new-members-wait-for-each-other-after-a-reboot), all machines rebooted while two moves added two nodes to each other's lanes. The order stopped until `node confirm-disk`.
- **Cause:** a node without a proof needs an answer from every listed member. A node answered only for the lanes that it had joined, and joined none before its own check had ended.
- **Fix:** it also answers for the lanes that list it, as a non-voter with an empty log. That is the answer that it would give just after joining, so the check accepts no new evidence.
- **Test:** `two_new_members_of_each_others_lanes_finish_their_disk_checks_after_a_reboot`.

## A cancelled move

**Open.** The leader adds the new voter, which reboots before it has that entry, and the move is cancelled. By its own log and file it has left the lane, so it asks nobody and takes a new identity there.
If a common voter then loses its disk before the leader has removed that vote, the joint configuration has no quorum. Seed 4424 on `ecea0219` is such a run, in which the disk was lost just before the addition.

No automatic fix exists: a disk without a proof beside an emptied member [needs the operator](../disk-proofs.md) in any lane. Keeping the identity until the peers have answered would replace `lane recover` by `node confirm-disk`.
It needs a member that is silent in one lane while its node votes in the others, and the node would get no proof while a lane that it left long ago is down. That was not built.

`new_member_of_a_cancelled_move_keeps_its_vote_after_a_reboot` is expected to fail.

## Racing moves

**Open.** Only the removal of a common voter [ends a joint configuration early](../move-before-replacement.md). The leader selects that only if another voter has that voter's rank: a second move has given it to the first move's old or new voter.
Both are then members, so the cluster file itself puts two of three members into one region. The fault remains only if that move is cancelled again after the weights have ended. Until the removal that follows, the region holds two of four voters.

The leader could instead remove one of those two and add it again. It may be that voter itself, and would have to remove a listed member, which the model excludes. That was not built.

`loss_of_a_region_after_a_cancelled_racing_move_leaves_a_majority` is expected to fail.

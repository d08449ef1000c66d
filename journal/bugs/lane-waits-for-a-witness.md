# An intact majority waits for a witness

Closed by [disk proofs](../disk-proofs.md).

**Found by** a model testing the fix for [disks that vote after losing entries](old-disk-votes.md).

**How it shows.** All nodes restart, one member of a lane stays away, and every replica is empty or more than 4 s behind. The lane elects nobody until that member starts, even empty.
The finder's first case, a stall of the order while the replicas run, is fixed (`replicas_are_witnesses_after_a_stall_of_the_order`).

**Cause.** A restarted member votes beside an absent one only after a witness has answered.

**Why no fix is safe.** Take a run X in which members A and M commit an entry at time `t` that B lacks, while the replicas are down or later lose their disks. All nodes stop, M's disk is rolled back in place
to its state before `t`, and all but A start. Take a run Y that equals X until `t`, when all nodes stop; nothing is rolled back, and all but A start. Every running process has the same disk and gets the same
messages in both. If M and B elect a leader in Y, they do in X, and assign acknowledged positions again. Only A, or the operator who starts it empty, knows which run it is.

A witness that stopped just before `t` has the same flaw, but there the wait would follow every power loss. Here it needs a second fault, so the lane waits.

**Test.** `intact_majority_continues_without_a_witness` is expected to fail.

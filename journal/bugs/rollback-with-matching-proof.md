# A rollback that matched its proof assigned an acknowledged position again

- **Found by** a model testing the lanes, after a suspicion from reading.
- **How it showed:** one region was down. A member acknowledged a payment, and its disk then returned to an earlier state together with its proof. It started beside that region's member and replica, and another payment got the same position.
- **Cause:** one replica's answer completed the disk check, however old its frontiers were.
- **Fix:** while a member is absent and the others are no majority, two replicas must answer, from two regions if three have replicas. A cluster of two needs one, as before. Of three replicas, one that answers has confirmed every delivered result, and stores its frontier.
- **The first fix caused a bug,** which a second model found: it asked only three replicas per region, so two absent ones of eight stopped the order, and it needed two even if all members answered. All replicas are now asked after 700 ms.
- **Test:** `rolled_back_disk_that_counts_as_proven_elects_nobody_beside_one_outdated_replica`, `restarted_member_needs_no_particular_replicas`.
- **Cost:** a lane that has lost its majority orders again without a member only once two replicas run. Results needed that already.
- **What remains:** the loss needs a proof that returns with the disk, the absence of every other holder, and two replicas that have not stored the entry. Such a node cannot be told from one that has merely restarted,
  and waiting for the absent member would give up the promise that a majority suffices. The fault model still excludes it.
  `rolled_back_disk_that_counts_as_proven_elects_nobody_beside_two_outdated_regions` is expected to fail.

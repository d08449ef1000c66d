# The test of a second cold restore sometimes got no answer

- **Found by** CI, and by a model repeating the test: 1 of 236 runs on `7601c1c2`, ten at once on 8 CPUs.
- **How it showed:** in `second_cold_restore_of_a_node_reassigns_no_position`, the lanes of `lane-west-1` elected no leader after the restore, and a submission was `unknown` after 60 s.
- **Cause:** the test killed that node, and took five acknowledgements as proof that every lane had failed over. But a leader with a slow sync, or one that is elected again, closes rounds ahead. The postings then need no failover, the killed node
  still has the latest logs, and the restore makes it their only voter. The test never starts it, although the manual says that it must start.
- **Fix:** the test waits until each lane has committed an entry from after the kill, and asserts that the plan names no log of that node. `plan` now says which nodes must start. The test then passed 1,000 runs in a row, ten at once on 8 busy CPUs.

## Confirming it

| Attempt | Acknowledged without a failover |
|---|---|
| The old test, ten at once on 8 CPUs | 0 of 600 |
| The same, after stops of 15 to 500 ms of that node | 0 of 54 |
| Simulator, 12 lanes, round trips of 1 ms, after random pauses of the lane nodes | 0 of 1,962 |
| **Simulator, after a slow disk and a late link of that node** | **76 of 1,914**, mostly in 4 or 8 lanes, and 5 to 26 ms after the kill |

My guess that pauses or jitter would suffice was wrong. The failure itself was not seen again on processes, so the link between it and the simulated runs is the logs: the node had been elected again in exactly those lanes, 0.2 s before the kill.

## Why the product still waits

The killed node's last entries may have been committed with the emptied member, and rounds that they close fix acknowledged positions. So the lane cannot continue from the shorter log.

Giving every inspected member the missing entries would let any majority start. That needs those entries in the inventories and the manifest, a bound on their size, and empty members that vote only for the planned log.
It was not built. The remedy stays a second restore without the lost node.

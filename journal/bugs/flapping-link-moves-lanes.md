# A flapping link between two regions changed leaders at every cut

**Found by** a model testing partial partitions in the simulator.

**How it showed.** Ten cuts of 3 s caused 20 elections in three lanes.

**Cause.** There were two. A follower beyond the cut pushed its vote alone, so its leader re-elected itself after each repair. And a leader that lost a region's gateways transferred its lane without a hold-off.

**Fix.** After a wrong vote, a follower needs another member's confirmation for 2 minutes: 2 elections. That transfer now degrades the node, so its hold-offs grow: 7 elections.

**Test.** `flapping_link_between_regions_moves_few_lanes`.

**Cost.** A failover within those 2 minutes takes one message longer. The gateway of the degraded node sends its clients away during the hold-off.

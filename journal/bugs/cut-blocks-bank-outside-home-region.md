# A cut between two regions stops a bank that runs outside its home region

**Closed:** [followers relay the requests](../forward-relay.md).

**Found by** a model testing partial partitions on processes.

**How it showed.** A bank with the home region east runs in central, and reaches only central's gateway. East and central are cut from each other, and west
reaches both. All its calls were `unavailable` for the 30 s observed, with `--gateway-count 2` and with a gateway in every lane node. That gateway reaches an
aggregator and two members of each lane, so [the fault model](../../docs/guarantees.md#fault-model) promises service. Nothing is lost, and central's own bank is served.

**Cause.** A gateway forwards only to a leader that it reaches. `compare_gateway_regions` assumes that a lane's banks use the gateways of their home regions.
East's leader reaches those, so it finds west's member no better.

**Attempts.** Each changed one line of `compare_gateway_regions`. The election counts are simulated, with three lanes and every bank in its home region, so no
bank needs a transfer. The flapping link is ten cuts of 3 s, 3 s apart.

| Rule | Layouts fixed | Elections in one cut | With a flapping link |
|---|---|--:|--:|
| Unchanged | None | 0 | 20 |
| The number of all regions always breaks a tie | Both | 2 | 40 |
| A member that reaches gateways in several regions is better than one that reaches a single region | Two gateways | 2 in that layout | 40 in that layout |

Neither was kept. Both move all lanes to the third region in every such cut, and each lane moves there and back at every flap, because this transfer starts no hold-off.
The first also fails `client_leaves_a_region_whose_gateways_cannot_reach_its_leader`, which forbids these transfers. The lane nodes see the same kind of cut there as here:
only the client's links differ, so no rule on the present health reports can satisfy both tests.

**Not tried.** Both remaining designs change the protocol between nodes. A gateway could tell the members that it reaches for which lanes it keeps refusing
attempts, and the leader would count that region as one of its clients', with a hold-off before the return. Or a follower could relay attempts to its leader.

**Related, not reproduced.** In 1 of 57 random partitions, with about 20 cut links, the member that reached the gateways reached no aggregator, and a bank was not served.

**Tests.** Expected failures in `persistent_cuts.rs`: `bank_outside_its_home_region_is_served_with_gateways_in_two_regions` and
`bank_outside_its_home_region_is_served_with_gateways_in_all_regions`. With the first attempt, both run to their end.

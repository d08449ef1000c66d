# A cut between two regions left the bank of the third without results

**Found by** the [persistent-fault phase](../persistent-fault-phase.md), in seeds 1037 and 9437 of 10,000.

**How it showed.** The order continued, but a probe did not complete in 15 s. Both seeds have two lanes and two gateways, in east and central, and cut
those two regions. West's bank submits to both lanes.

The stalled replica in seed 1037 was first taken for the bug. It is not: a move had left both members of the majority beyond the cut, so no source that it
reached had the entries. The third region's node, which sent it heartbeats, was a former member.

| Cause | Fix |
|---|---|
| Leaders compared only the regions of a lane's banks. West has no gateway, so west's member, which reached both gateways, was no better than a leader that reached one. Each gateway then lacked one leader, and west's bank had none that served both of its lanes. | If a member reaches no gateway in one of those regions, the number of all regions that it reaches breaks the tie. |
| A gateway reported no outage while its replicas answered, although they applied nothing. In seed 1037, it gave positions without results. | Replicas that are behind the order and do not advance for 1 s count as missing. |

**Tests.** In `persistent_cuts.rs`: `lanes_move_to_the_member_that_reaches_all_gateways_if_a_banks_region_has_none` and
`client_leaves_a_gateway_whose_replicas_have_stalled`.

**Cost.** During such a cut, more lanes move to the third region. While all replicas stall, clients hold up to six connections, as they do while all are down.

Seed 5979 of that sample was a fault of the check. It opened a tail on a replica that was still waiting for a peer to confirm its copied snapshot, and took the documented refusal for
a failure. The check now waits for that within its unchanged timeouts.

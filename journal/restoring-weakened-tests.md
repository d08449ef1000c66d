# Tests that had been weakened, and are strict again

The reviews of 0.4.0 listed them: [the lookahead](test-review-0.4.0-lookahead.md), [later changes](test-review-0.4.0-later-changes.md), [growth](test-review-0.4.0-growth.md) and [columns](test-review-0.4.0-columns.md).

| Weakness | Now |
|---|---|
| `node_with_recurring_short_stops_delays_only_its_lanes` allowed 12 ms instead of 5, and was not known to fail without the lookahead | It allows 5. Since [the lookahead by the whole delay](lookahead-by-whole-delay.md), the stops add at most 2.5 ms. With the lookahead set to zero, they add 15. |
| No test covered the overwritten entries of a gateway in the leader's process | `isolated_leader_acknowledges_no_overwritten_entry_to_its_own_gateway` |
| The test of edge payloads had never run | `both_kinds_of_replica_give_edge_payloads_the_results_of_the_model`. The draft had 5 of the 18 operations and the reference of rule version 1, so it now takes one of each tag from the model's generator. It found nothing. |

# Sources that stalled together confirmed each other

**Found by** a model that checked clients' records under faults. With the link between two regions cut, both regions stopped for as long as it lasted.
With both replicas of a region cut off, its banks got no results.

**Cause.** A producer counted as current unless another subscribed one was ahead, and a consumer with two current producers asked no third. It never asked
more than the 12 nearest.

**Fix.** A subscription now knows where its stream should be: rounds advance with time, and results with the gateway's end of the order. While all of
its producers are behind that, or fewer than two are current, each renewal tries four more, in rotation over all of them. Two further faults showed once that worked:

- A root that cannot learn one lane's commits follows the low watermark, so its end advances although it has no slots. Such a summary no longer makes its sender current.
- A replica waited 4 s for a member that had said that it lacked the entries, and two such members would have been asked alternately without end. It now leaves such a member
  after 500 ms, for the source that has failed least recently.

A probe that does not subscribe was rejected, because it needs two new messages and saves traffic only during a fault.

**Test.** `merge/tests/subscription.rs`, and the scenarios `aggregators::every_region_delivers_while_two_regions_are_cut_from_each_other` and
`aggregators::gateway_gets_results_while_all_replicas_of_its_region_stall`.

**Cost.** While the order is stalled, each consumer asks all of its aggregators. While all replicas are over 200 ms behind, a gateway holds leases at up to 40 further replicas.

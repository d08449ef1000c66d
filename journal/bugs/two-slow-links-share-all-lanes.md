# Two slow links cost a sixth of the rate with two lanes per leader

**Found by** a model [measuring the speed changes](../time-budget-after-credit.md#one-machine). With 24 lanes on 12 nodes and two members of one lane limited to 11 MB/s, 247,000 to 250,000 of 300,000 tx/s were acknowledged, with gaps of 2.9 to 3.7 s.

**Cause.** `init` gave [distinct pairs](../append-limits.md#the-placement) only to nodes that lead one lane each. With two, three nodes shared all their six lanes. Those have 20 MB/s on average, so the two links had to divide them exactly, and
to be over 90% full. In the simulator, two such members with a capacity of 3.4 lanes each also fall behind.

**Fix.** Any multiple of the node count gets distinct pairs, so two nodes share the lanes of one leader at most. The same workload then acknowledged its whole rate, with a median second's p99 of 189 and 154 ms, and a longest gap of 0.74 and 1.89 s
(two runs, on 32 otherwise idle cores).

**Test.** `nodes_that_lead_equally_many_lanes_share_those_of_one_leader_at_most`.

**Cost.** Such a node exchanges entries with six peers instead of two. Existing clusters keep their placement, and with it this limit, as do clusters with fewer than three lane nodes per region.

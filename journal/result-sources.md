# The sources of a gateway's results

## Problem

On [180 machines](full-size-run.md), a result's p99 was 60 to 110 ms above the acknowledgement's, where 10 are allowed. A gateway took results from its first two replicas, and each of those had two confirming peers.
All were kept while they were within 300 ms of the best one. All four also wait for the same members and for the same roots, so the second source adds little.

## Method

`cargo run --release -p lanecast-simulator --example measure_results`: 18 lane nodes and lanes, 63 replicas of which 60 only apply, three regions, 2,000 tx/s for 6 s. A quarter of all machines pause for up to 22 to 90 ms
and run for twice that; the others pause for up to 8 ms every 300. Packets cost nothing. Figures are **simulated**, in ms, and the means of four seeds. The acknowledgement's p99 varies between 104 and 111 with the random
sequence, so differences below 5 ms are noise.

| Design | Result p99 less acknowledgement p99 | A result's wait: mean; p99 | Median replica's lag p99 | Changes of source |
|---|--:|---|--:|--:|
| Before | 23 | 9.6; 44 | 134 | 1,409 |
| Base: [four stripes](replica-round-cost.md), a late replica is replaced, and [a lag needs three entries](slow-forwarders.md) | 19 | 8.3; 40 | 126 | 2,101 |
| Base and a long penalty for sources that were late, members included | 16 | 8.3; 38 | 127 | 1,708 |
| Base and a delivery timeout of 10 instead of 30 ms for forwarders | 15 | 6.4; 34 | 126 | 5,955 |
| Base and **one replica of the nearest other region** | **11** | 7.2; 29 | 123 | 2,000 |
| Base and all three, the penalty only for forwarders | 8 | 5.2; 23 | 121 | 5,399 |

## Decisions

- **A gateway also subscribes to one replica of the nearest other region.** That path shares no member, root or peer with the local ones, and trails a healthy one by the distance. It costs one packet per
  gateway and round, so only a region with at least three interchangeable replicas uses it. The choice is fixed: while that replica is down or starved, the gateway has what it had before.
- **A source that trails the other by two rounds moves behind up to seven others of its kind and region.** That happens at most once per lease. The old lease runs on, so a noisy region has three local streams.
  Confirming peers follow the same rule. Its gain was not measured by itself.
- **The long penalty applies to forwarders only.** For members it would keep a lane's bytes on the links between regions for 26 s.
- **The short timeout was rejected.** It triples the changes of source and doubles the duplicates, on machines that are limited by packets.

## Wrong guess

That one starved replica or peer was the cause. Replacing those gained at most 4 ms. Most of the wait is common to a region: a round needs every lane, and each lane comes through one local member and one root, whose pause
costs the delivery timeout and a probe, and across regions two round trips.

## Not measured

The combination that is in the code, which is the fifth row with the forwarders' penalty. The simulated gap of 23 ms is also a third of the fleet's or less, so these pauses explain only part of that.

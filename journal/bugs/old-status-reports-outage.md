# `lanecast status` of 0.2.0 reports an outage of an upgraded cluster

**Found by** a model testing upgrades. A bank's old command found no lane node reachable; its payments and statements worked.

**Cause.** `MembershipStatus` has gained the weighted voters of a joint quorum, without which `lane recover` could miss a majority that can still elect a leader.

**Decision.** The field stays, and the changelog has the upgrade step. Encoding the weights as repetitions in the old field would work, but only to keep an old program running.

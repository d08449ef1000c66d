# A leader that aggregators or gateways could not reach kept its lanes

**Found by** a model testing the core with partial partitions.

**How it showed.** With the aggregators' connections to one leader blocked, its lane answered `busy` after 8 s and for as long as the fault lasted. The same happened without a
network fault when the leader's cluster file listed only removed aggregators. With the gateways' connections blocked, every call ended as `unknown`.

**Cause.** Only the links between lane nodes were watched. The leader still committed entries, so no follower suspected it.

**Fix.** Health reports state the sender's last complete round, and how many gateways answer its probes. A node that lacks what a peer has is disconnected: it is degraded,
and transfers its lanes to any connected member. The comparison keeps an outage of all aggregators or gateways from moving any lane. Nodes probe also while they lead
nothing, so the lanes return only when the links do.

**Rejected on paper.** A further cause of lateness. A lateness without limit makes the fleet count as slow, and no lane is transferred then.

**Tests.** The scenarios in `unreachable_leader.rs`.

**Cost.** Two new messages: five probes and replies per second between each lane node and each gateway. A leader that at least half as many gateways reach as its peers keeps its lanes.

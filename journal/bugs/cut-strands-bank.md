# A cut left the order running, but one bank without answers

**Found by** the random runs' phase with a persistent fault, in about 2% of the runs that have it. Each case lasted for the 15 s observed.

| How it showed | Cause | Fix |
|---|---|---|
| After a cut between two regions, a bank reached only gateways that could not reach its leader. A third member reached both sides. | A leader handed over only if a peer reached twice as many gateways. | Health reports state the regions in which a gateway answers. A leader transfers a lane to a member that reaches more of the regions of that lane's banks, and none to one that reaches fewer. |
| A client stayed with the two gateways of its region, neither of which reached one leader. | Positions from its other lanes counted as progress, and a gateway reported an outage only while the whole order stalled. | A gateway reports an outage to the sessions with a lane that has advanced for 500 ms without a leader that it knows. |
| A client got positions and no results. | It left a gateway without replicas after 8 s, and returned to it as the nearest. | A gateway without a current replica for 1 s reports an outage. |
| Calls stayed on a former gateway until their deadline. | The progress timeout covered only the active gateway, and the former one kept sending frames. | The client resends the attempts of another gateway that has ended none for 6 s, or for 2 s in an outage. |

**Rejected on paper.** Counting a node without some region's gateways as disconnected: a cut between two of three regions would move all lanes to the third. Reporting a lack of replicas as draining:
while all replicas are down, each client would connect to every gateway.

**Tests.** The scenarios in `persistent_cuts.rs`.

**Cost.** Two fields in the health report. While all replicas are down, a client holds up to six connections, and the outage of one gateway does not stand out.

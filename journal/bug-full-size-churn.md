# Leaders change without end on a starved fleet of five members

**Open for five members.** Its first cause is fixed, [the rules have since changed](stable-leaders.md) without a new run, and [a model](starved-machines.md#the-churn) reproduces the whole, which no test does. Everything here is from the logs and samples of one run; inferences are marked.

## The run

`55554e54`, 36 lane nodes and lanes of five members, in six groups of two nodes per region; 120 replicas; 1.5 million tx/s for 725 s on shared 4-core machines. It acknowledged 1.40 million a second with 1,149 leader changes,
and all acknowledgements stopped for 3 s at 234.3 s, without an injected fault. The median second had a p50 of 355 ms and a p99 of 154 s, so some banks had a backlog for most of the run. No posting stayed unanswered in the parts that were read.
Three members on the same fleet had 10 leader changes in 60 s, where this run had about 90 a minute.

## The churn

| Fact | Figure |
|---|---|
| Degradations by cause | 210 `sending`, 181 `receiving`, 18 `disk`, 14 `network`, 11 `id_index`, 9 `cpu` |
| Nodes degraded at once | Median 9 of 36, at most 16; 11 already after 60 s. Twelve or more in 21% of the seconds. |
| Hold-offs of 27 to 300 s that ended early | **338 of 342**, after a median of 9 s |
| From healthy to degraded again | Median 10 s |
| `sending` degradations within 1 s of receiving a lane | 87 of 210 |
| Elections | 392 `degraded`, 355 `return`, 229 `failover`, 95 `reelection`, 39 `no_leader` |
| Transfers that the rule of the steadier member can have caused | At most 39 of 839 |
| Steal time of a lane machine over the run | Over 1 core on 5 machines. Four with under 0.3 were degraded 13 to 23 times too. |

1. **The hold-off does not hold.** While the fleet is slow, `Health::record_tick` clamps the remaining hold-off to 3 s, and that is never undone. The fleet is slow with 12 degraded peers, or a lateness above 60 ms. So starved nodes
   get their lanes back within seconds, and relapse. The early ends are a fact; that this clamp is the only way to them is read from the code.
2. **The late part is the network, not the threads.** The worst nodes' mean `peer_transit` is 55 to 440 ms, against 4 to 11 for their syncs. Lane machines receive 41 to 83 MB/s and send 27 to 178 on average. Inference: a starved machine's tunnel
   cannot carry what a follower of four or six lanes must receive, so its connections queue. Giving up its own lane does not relieve it.
3. **Groups spread one machine's lateness, and concentrate lanes.** A leader is `sending` late once two peers say so, and it has four. Each central node is the first successor of several lanes of its group, so one node led up to six lanes, a sixth of all traffic. In the median
   second, the busiest led three. Inference: healthy nodes are degraded by their starved followers' reports and by the lanes that they inherit. No run compares this with ungrouped lanes on the same machines.

| Suspect | Finding |
|---|---|
| The ID index | 11 degradations; no filter had moved to disk on four sampled nodes. Not the main cause. |
| Trimming and snapshots | The rate of elections is level from the second minute on, 56 to 114 a minute. Not examined further. |
| Feeds to lagging replicas | Not excluded; their rate [now follows the lateness of appends](egress-budget.md). Three full replicas restored a peer's snapshot 27 to 34 times each, sources timed out 47,000 times, and the busiest lane machine sent 399 MB/s for 5 s. No metric divides a node's egress. |

## The gap of 3 s

All in the group of east-2, east-8, central-2, central-8, west-2 and west-8.

| Time, s | Event |
|--:|---|
| 213.5 to 217.4 | Central-8, with 1.1 to 1.3 cores of steal time, becomes healthy, is 586 ms late 0.14 s later, and is healthy again after 3.8 s of a 27 s hold-off. |
| 224.6 | The four nodes in east and west are degraded. East-2 pushes votes against central-2, which has no steal time and is 18 ms late. That degrades central-2 as `network`. |
| 225.0 | Central-8 is the only member that counts as healthy. It gets five more lanes. The cluster's rate falls to 0.1 to 1.0 million. |
| 234.2 to 238.8 | Its followers find it silent five times, and push their votes to up to three different successors at once. Central-8 wins a `reelection` each time, 12 in all. It is degraded from 234.2, but transfers nothing until 238.0. |
| 235 and 236 | No acknowledgement. They resume at 237.3. |

Inference: the lanes had an overloaded leader, and every majority needed a follower with a queued connection. The votes were split because each lane has its own successors, and each follower its own view of who is degraded. No healthy successor existed, or the fleet
counted as slow, so the leader kept its lanes. The logs do not show which lane held the round.

The seconds 209 and 368 had no acknowledgement either. Around the latter, east-9, with 1.3 cores of steal time, was elected in lane 6 seven times in 2.1 s.

## The injected faults

The reports have only each part's longest gap, so these are the times until the new leaders, and the acknowledgements of each second.

| Fault | New leaders after | Million acknowledgements in the next three seconds |
|---|---|---|
| Pause of east-3 at 120 s | 0.11 and 0.12 s | 1.57, 1.50, 1.50 |
| Kill of west-5 at 240 s | 0.17 s, amid the above | 1.42, 1.74, 0.62 |
| Kill of central-7 at 300 s | 0.14 s | 1.78, 1.69, 1.75 |

## What to try

1. Reproduce it in the simulator: five members, and limits on the input of a quarter of the nodes. [The present model](fleet-latency.md#a-model) has no cost per byte, which is why it favoured five members.
2. Suspend a hold-off's effect while the fleet is slow, instead of shortening it. Keep the full end in `healthy_since`, and treat the node as healthy only once the fleet has been slow for 3 s without a break, and only for as long as that lasts.
   A slow fleet then still recovers together, and a count that touches the limit for a moment releases nobody. Released nodes must still count toward that limit, or the release would end itself. This is not built or simulated.
3. Limit the lanes that a node accepts, and let no degraded node's suspicion depose a leader.

# Two starved members of one lane limit the cluster

**Partly open.** The cause was that each starved member shared its capacity equally among its lanes and its readers. [Limits and a new placement](append-limits.md) fix that while a member can carry the lanes that need it; that entry has
their cost and the cases that remain. The test is `two_starved_followers_serve_their_common_lane_first_and_catch_up_afterwards`.

The rest is from the logs and 5 s samples of two runs; inferences are marked.

## The runs

The final code of 0.4.0 on 36 lane machines of 4 cores, with one lane each, in [groups of three](starved-machines.md#options), at 1.5 million tx/s. These hosts withheld more than any before. A follower of three lanes must receive about 33 MB/s.

| Run | Time, s | Member | Cores withheld | MB/s received | The cluster's rate |
|---|---|---|--:|--:|---|
| Plain | All | East-11 | 2.4 to 2.8 | 9 to 21 | |
| | 30 to 45 | West-11 | 2.3 to 2.6 | 7 to 20 | 0.5 to 0.8 million from 37 s |
| With subscribers | All | East-11 | 2.4 to 2.8 | 9 to 21 | |
| | 0 to 20 | Central-11 | 2.4 | 11 to 14 | 0.3 to 0.9 million from 5 to 35 s |
| | 25 to 40 | West-11 | 2.2 to 2.3 | 22 to 25 | |

These three nodes are the members of lanes 10, 23 and 30. Inference: every majority then has a member that cannot receive the entries, so no choice of a leader and no lookahead helps. West-8 was as starved as east-11 throughout, in a group
whose other members were healthy, and received 12 to 38 MB/s.

**The groups are not the cause.** The earlier placement gives lane 10 the same three nodes, and one lane holds every round.

Once those lanes lagged, their healthy leader, central-11, received 200 to 340 MB/s instead of 45, and the load machines sent up to 1.8 times as much as usual. Inference: those are resent attempts.

## A stall of 2 s

In the plain run, central-4 and west-4 lost 2.0 and 1.8 cores. East-4, the third of their group, lost none.

| Time, s | Event |
|--:|---|
| 7.8, 12.2 | East-4 takes over both of their lanes, and sends 150 MB/s. |
| 16.0 | West-4's hold-off of 3 s ends. Central-4 has not been degraded in this run, so both count as healthy. |
| 16.6 | East-4 is degraded as `sending`, 114 ms late. |
| 16.7 | It transfers all three lanes to those two. |
| 17.1 to 18.2 | Both become degraded. The three lanes have seven elections from 16.8 s on. |
| 21.5 | West-4 returns two lanes to east-4. |

Inference: the lateness was in the followers' inputs, and two such reports degrade a leader. The groups contribute, since one node inherits both lanes, and its only two followers are the starved ones.

## What to try

1. Let a degraded leader that has not been deposed transfer a lane only to a member whose mean lateness is not much above its own. That would probably have prevented the stall.
2. Move a member that cannot keep up to another machine. Today an operator must [move it](../docs/operations.md#moving-lane-members); `peer_transit` names it. That should happen while it is the only one in its lanes.

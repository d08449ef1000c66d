# A starved member's capacity goes to the lanes that wait for it

## Problem

Two members of one lane that each receive 9 to 25 MB/s of the 33 that their three lanes need [halved the rate of 180 machines](bug-two-starved-members.md). Each could have carried the one lane whose commits waited for it, but
shared its capacity equally with two lanes that did not, with its readers and with its clients.

## Design

[The docs](../docs/failover.md#starved-members) have the rules. The leader knows whom its majority needs, and only the follower sees all lanes that compete for its input. So the leader states a demand, the follower divides
a budget, and the leader ignores the limit of a follower that it needs. A limit only delays appends, as the network may, so the protocol's safety and its model are unchanged.

Three simpler designs were rejected by reasoning, and not built:

| Design | Why not |
|---|---|
| Each leader backs off when its own appends queue | Under fair queueing a lane below its share sees no delay, while the required lane above it starves. |
| A leader pauses a follower that it does not need | In a general overload every lane would leave one follower behind, and the next failover would wait for that backlog. |
| A starved member refuses its readers | A replica that reaches no other member would stop. A delay of 1 s moves all others. |

## Measurements

All figures are **simulated**, unless stated. 2,000 tx/s of 4 KB on average; a capacity is in multiples of one lane's rate, and a node has three lanes. "Tunnels" are one FIFO queue per direction with a cost per byte and packet,
which stops for 30% of the time. "Fair queues" limit the CPU and the egress, with a queue per connection. The figures are each second's p99 in milliseconds, from the fifth to the twelfth after the onset, over two seeds.
`crates/simulator/tests/scenarios/starved_members.rs` has the same set-up.

| 18 nodes and lanes, unless stated | Capacity | p99 |
|---|--:|---|
| Leader and near follower, tunnels, **equal shares** and the earlier rules for leaders; four seeds | 1.6 | 7,800 to 8,600 in the fifth second; nothing drains until the fault ends |
| The same with limits | 1.6 | 156 to 245 |
| The same, fair queues | 1.6 | 158 to 279 |
| The same, tunnels | 1.25 | 194 to 781, falling |
| Both followers, tunnels | 1.6 | 113 to 182 |
| Both followers, CPU only | 1.6 | 114 to 238 |
| One follower, tunnels | 1.6 | 106 to 112 |
| 9 nodes with 27 lanes, leader and near follower, tunnels | 6 of 9 | 147 to 194 |
| Five members, two starved, tunnels; through the tenth second | 1.6 | 92 to 98 |
| Groups of three nodes, CPU only | 2.3 | 182 to 402 |
| **Groups of three nodes, tunnels** | 2.3 | **Collapse** |
| **Five members, three starved, tunnels** | 2.5 | **Collapse**; with fair queues, under 250 from the eighth second |
| **12 nodes with 24 lanes, fair queues** | 3.2 of 6 | **Collapse** |

The first second after an onset has a p99 of 0.3 to 1.5 s, and of over 2 s with 9 nodes. In the traces of the first two collapses, lanes pass between the starved nodes, whose votes wait in their own egress queues. The third was not traced.

On one machine of real processes, with 18 lane nodes, 300,000 tx/s and two members of one lane limited to 7 MB/s, three runs acknowledged the whole rate. Their median second's p99 was 228, 216 and **3,913** ms, and that of the onset 3.7 to 4.4 s.
That build had the two faults below that concern the hold-off and a starved leader's limits. Without them, [three runs had 152, 194 and 152 ms](time-budget-after-credit.md#one-machine), and an onset of 0.7 to 1.1 s.

On 96 machines at 1.5 million tx/s, with 36 lane nodes, 13 and 14 nodes limited their input in two runs, mostly for 2 to 10 s at a time. Offering 3 million gave 2.70 million, where an earlier fleet gave 1.27. On one fleet, [0.4.0 gave 2.50 and these changes 2.6](time-budget-after-credit.md#more-load).
That build also had credit per leader, the new lookahead and the new rules for leaders, so **the share of the limits in this is unknown**.

## What another failure costs

Nine nodes, of which the starved ones receive 1.6 lanes. Another member of the lane with the longest backlog then crashes. The longest gap in seconds, over three seeds:

| Starved | For | Crashes | Equal shares | Limits |
|---|--:|---|---|---|
| One follower | 4 s | The other follower | 3.7 to 4.0 | 1.3 to 1.6 |
| | | The leader | 12.2 to 13.2 | 1.5 to 2.2 |
| | 12 s | The other follower | 10.8 to 11.3 | 5.9 to 7.4 |
| | | The leader | 12.5 to 12.9 | 6.1 to 7.2 |
| Two followers of another lane | 4 s | The other follower | 0.2 to 0.7, at a latency of over 20 s | **2.0 to 13.9** |
| | 12 s | The same | 0.3 to 0.7, likewise | **7.2 to 12.2** |

One starved member costs less than before, because the lane that needs it gets all of its capacity. Two cost more: the collapse used to keep both close to the head. That is the price of ordering at the full rate,
and only [logs with holes](bug-lagging-voter-delays-failover.md) would remove it. If the leader of their common lane crashes instead, the gap is 0.2 to 0.3 s, against 1.3 to 8.1.

Strict priority by the least backlog was the first rule for the lanes without a demand. Its worst lane lags twice as much, and its gap equalled that of equal shares (1.62 against 1.67 s). Shares are therefore equal while every backlog is short.

## The placement

Groups of three nodes share all their lanes, so of two starved members one must receive two lanes. With **distinct pairs**, two nodes share at most one lane, and each needs the capacity of one.

| | Groups | Distinct pairs |
|---|---|---|
| Capacity that two starved members need | 2 lanes | 1 lane |
| Pairs of 36 nodes that share a lane | 36 | 108 |
| Peers with which a node exchanges entries | 2 | 6 |
| `measure_jitter --cost-factor 1.3`, 36 nodes, mean worst p99 of four seeds: equal shares | 425 | 655 |
| The same with the first version of the limits | 449 | 649 |

**That model prefers groups.** Its machines are limited by packets and stalls, which no limit on bytes relieves. Distinct pairs were chosen because a lack of capacity stops the cluster, while jitter only raises its p99. The two were not compared
on separate machines. There, 252 samples of 5 s fit 0.7 cores, plus 0.003 per MB/s and 0.04 per 1,000 packets a second. Bytes are thus about a third of the variable cost of a starved node that has shed its lanes and clients.

A greedy placement followed by swaps left pairs with two lanes at three nodes per region. The ranks of a lane's members now lie on a line. Its first version left nodes without a lane if there were fewer lanes than nodes.

## What failed

- **Limits alone.** The starved node's egress was full of feeds, so its limits took over a second to reach the leaders. Feeds now yield as soon as it is degraded and late. A delay of 250 ms was too short for the readers to leave.
- **A lease of 0.5 s, and limits for live leaders only.** One large message made all leaders silent, the limits expired, and the backlog arrived in messages of 1 MiB. Limits now last 3 s, and their end is stated.
- **Counting the queue of a starved leader.** Its followers paused their other lanes. In the model with 18 nodes, eight seeds had a mean worst p99 of 1,172 ms, against 746 with equal shares and 488 to 628 with the later versions.
  One seed makes most of that difference.
- **Starting at a queue of 30 ms with a demand.** The queues of a general overload started limits, and a tenfold overload kept 71% of its throughput. Only a lane that commits without the node reaches 200 ms.
- **A target of 20 ms, and probes that start 10% higher.** The median second's p99 rose by 25 to 30 ms. A target of 5 ms gained nothing over 10.
- **Letting the hold-off end under limits.** The node looked healthy, blamed its leader and took the lanes. Starting a degradation with the limits failed four scenarios, so they only extend one.
- **Keeping limits that a starved leader had caused.** Its healthy follower counted as catching up, so the transfer to it waited for 2.4 s. They now end once that leader reports its state.
- **Counting a late follower as stalled.** Its standby became required and got its whole backlog, which stalled the other lanes of that connection.

## What remains

- The three collapses above. A starved leader still sends to all followers.
- A slow disk starts no limit, and a required follower gets its backlog without any.
- A starved member sends and receives nearly as many packets as before.

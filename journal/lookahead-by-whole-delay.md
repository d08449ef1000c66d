# A lane closes ahead by its whole delay

## Problem

Every round waits for its last lane. The lookahead had two parts: a lag for absent voters, from the distances alone, and the range of the lane's commit times, up to 60 ms. **A constant delay got none**, so a lane with two slow members
delayed every bank by all of it. [Three longer lookaheads](starved-machines.md#options) had been worse in a model, but nobody knew whether that model's delays were those of real hosts.

## Question

How is each lane's commit delay distributed over time on separate machines, and how much of the wait for the last lane can any lookahead remove? The smallest fleet with the packets and bytes of the full size has
all 36 lane nodes, but only the replicas that they feed: 72 virtual machines of 4 cores, at 1.5 million tx/s.

`f86a03c0` ran for 50 s without a lookahead, and with a temporary trace of every mark at the six roots, and of every tick and commit at the leaders. A replay of 40 s then computes each posting's latency under any policy, on the same stalls.
It assumes that a policy does not change the delays. This fleet's syncs were slow, 4.5 ms at the median.

## What the traces show

- A healthy east lane is known in east after 35, 42 and 57 ms at the 10th, 50th and 90th percentile. The distance explains 30.
- One group of three nodes had two starved members. Its three lanes had every delay above 150 ms, except a few around elections.
- Those delays are jumps of 100 to 150 ms, which then fall by a round per round. They come in bursts of 1 to 3 s. **A jump has no precursor.**

## Options

Replayed, from a posting's tick until its round is complete in its own region: p50; p99 in ms. The policies use the lane's delay in its worst region, which a leader can derive from its voters' replies.

| Policy | East | Central | West | East, without the three starved lanes |
|---|---|---|---|---|
| None | 84; 221 | 75; 211 | 96; 224 | 73; 135 |
| The range of the commit times, as before, without its lag | 76; 198 | 67; 184 | 88; 196 | 69; 132 |
| The median of 16 rounds | 72; 210 | 65; 197 | 88; 210 | 64; 136 |
| The 90th percentile of 64 | 70; 201 | 63; 174 | 86; 191 | 64; 138 |
| **The 90th of 128** | 71; 210 | 63; 182 | 87; 186 | 65; 137 |
| The 90th of 256 | 72; 211 | 64; 196 | 88; 186 | 67; 136 |
| That, and at least the age of the oldest uncommitted entry | 70; 213 | 62; 182 | 86; 179 | 66; 133 |
| The 99th of 256 | 76; 236 | 66; 236 | 89; 217 | 71; 144 |
| The 97th of 1,024 | 78; 218 | 68; 197 | 90; 184 | 73; 142 |
| The last peak, falling by 0.5 ms per round | 70; 206 | 63; 188 | 86; 197 | 64; 140 |
| The 90th of 128, of the leader's own commit time instead | 71; 292 | 63; 205 | 87; 210 | 67; 156 |

**The best policy gains about 5 ms of the median over the old one, and nothing of the p99.** The proposed 99th percentile is worse than the 90th: a lane has 8% of its region's postings, so its own wait is in the p99.
Even without the starved lanes, the p99 is four times the distance. The gain of the new rule is therefore for delays that last, and not for a fleet's usual tail.

## Design

The leader keeps one estimate per voter, and [combines them by distance](../docs/round-timing.md#lookahead). The lag, its hold time and the rule for absent voters are deleted.

Simulated, with two members of a lane on disks of 20, 60 and 100 ms, the p99 of the lanes without them is at most 8, 2 and 13 ms above the healthy one (`constant_delay_of_two_members_delays_only_their_lanes`).

### A lower limit for bursts: not kept

On 96 machines, two runs of this rule, with the other changes of the period, had an `ordering` p99 of 226 to 270 ms, and the run of `7601c1c2` between them 192 to 196, at equal ages of the summaries. One of 216 sampled lookaheads exceeded 100 ms.
A leader's own late input inflates every voter's wait, and its postings pay for that. The replay shows such a cost, once it uses the leader's commit times, each limited to 60 ms above what the roots saw:

| Limit of a delay that has not lasted for 32 rounds | East | Central | West |
|---|---|---|---|
| The old rule | 76; 198 | 67; 184 | 88; 196 |
| **None** | 70; 233 | 62; 166 | 85; 178 |
| 100 ms | 71; 179 | 62; 158 | 86; 172 |
| 60 ms | 73; 190 | 64; 176 | 87; 188 |
| 32 ms | 76; 211 | 67; 199 | 89; 208 |
| 100 ms above the lasting delay | 70; 225 | 62; 160 | 85; 173 |

The limit of 100 ms was built. Its gain is mostly one lane of this one trace, and it left 44 ms of the delay of two 100 ms disks to all other lanes. The variant of the last row still left 25, and gains little.
It is the first thing to compare on a fleet if the p99 at peak matters more than that isolation.

## What failed

| Attempt | Result | Change |
|---|---|---|
| One delay per lane, with the distances of the voters that had replied at the commit | Healthy central lanes closed 16 ms ahead. Their west voter replies after the commit, but west learns the commit from it. | One delay per voter |
| The same, counting voters that are not overdue | Two disks of 20 ms still added 26 ms in west | The same |
| The oldest entry's age as a count of ticks times their interval | An idle cluster inserts ticks, so west closed up to 130 ms ahead | The clock that stands still while the node is paused |
| The allowance for a reply's wait from the present tick interval | The first busy ticks took the last idle ones for late, by 16 ms | Each tick stores its own |
| That allowance for the leader's own write too | With west's member dead, west waited 4.7 ms more, for the leader's mark | Only followers have it |
| The 90th percentile alone | 3 s after a stall of 2 s the p99 was still 102 ms, against 70 | At most the highest of the last 32 |
| A skip after the batch whenever the lookahead rises | Two entries per tick, which other rules count as two rounds of queue | Only if the gap is at least two rounds |

## A wrong guess: TCP

In the traces, a starved follower lagged by seconds on the connection from west while it was on time on that from central. I suspected a congestion window that a loss had halved. A second fleet, with `7cd31905` and one lane per connection,
took 1,510 samples of `ss -ti` from the connections between regions' lane nodes. One was limited by its window. Losses were on the feeds to full replicas, whose machines are saturated: 11% of those samples were limited.
The first run's connection carried two lanes, and its cause remains unknown.

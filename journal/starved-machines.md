# Starved machines

## Problem

At 1.5 million tx/s every round waits for the slowest of 36 lanes, on machines whose hosts withhold up to 60% of their CPU time. The goal is a p99 of 100 ms. **It is not reached:** the fleet has 211 after this
and the other changes of `7750dac9`, and had 361 on the same machines before them (one run each of 40 s, with a late generator).

## Where the time goes

From the samples of [the 12-minute run](full-size-run.md#the-12-minutes-with-three-members). Stages are from its first half, as mean; p90; p99 in milliseconds, rounded up to a bucket.

| Machine | Cores withheld, median | `tick_delay` | `wal_sync` | `peer_transit` |
|---|--:|---|---|---|
| East-8 | 0.1 | 0.2; 0; 3 | 1.5; 3; 6 | 6; 15; 40 |
| Central-8 | 1.0 | 1.0; 3; 11 | 4.1; 11; 30 | 12; 25; 70 |
| West-9 | 1.4 | 1.7; 6; 20 | 6.5; 20; 45 | 29; 50; 500 |
| West-5 | 1.9 | 1.7; 6; 15 | 6.7; 20; 40 | 67; 300; 1,000 |

- **A starved machine has no long stops.** Its ticks are at most 20 ms late, and what it receives up to a second. Of 90 degradations, 49 were `receiving` and 9 `sending`. [The earlier model](fleet-latency.md#a-model) had only stops of up to 90 ms.
- **The p99 of 1,175 ms was mostly not the slowest lane.** In many of the bad seconds, one of 18 load machines had a median of 1 s and the others 130 ms: [the largest bank waited for its window](bug-largest-bank-is-throttled.md). The median machine's p99 was 170 to 300 in most seconds.
- **Sampled seconds in which no machine lost over 1.8 cores had a p99 of 145 to 240.** Healthy machines have a transit p99 of 40 ms, a transaction has at least six hops, and a round waits for 36 lanes. No choice of leaders reaches 100 on these hosts.
- **A degraded leader kept its lane.** It transferred only at six times the fleet's lateness, which is a peak, and so tens of milliseconds on these hosts. East-4 once kept its lane for 14 s after its degradation, and once for 20 s.
- **The gateways' hint fires everywhere.** It follows the ordering latency, which one late lane raises at all of them. Within two minutes nearly every gateway had asked its clients to leave several times, with hold-offs that double.

## The model

`StarvedFleet` gives each machine a tunnel per direction: one FIFO queue with a cost per packet and per byte, whose thread stops for exponentially distributed times. Its roles stop for up to 8 ms, and its syncs slow down.
The share that a machine loses varies every 250 ms around a level that lasts about 10 s; 30% of the lane machines often lose half. 3,000 tx/s stand for 1.5 million.

    cargo run --release -p lanecast-simulator --example measure_jitter -- --cost-factor 1.3 --duration-s 20 --stages

East's figures, as mean; p99 in milliseconds, with 36 lane nodes of three members and the old rules:

| | `lane_commit_age` | `round_age` | A healthy machine's `peer_transit` | Acknowledgement p50; worst p99 | Elections a minute |
|---|---|---|---|---|--:|
| The fleet, 12 minutes | 30; 80 | 69; 300 | 4 to 8; 25 to 55 | About 105; 170 to 300 in most seconds | 12 |
| Cost factor 1, two seeds | 26 to 28; 59 to 63 | 52 to 54; 88 to 90 | 4; 29 | 77 to 89; 148 to 209 | 10 to 15 |
| Cost factor 1.3, two of three seeds | 26; 66 | 62; 176 in one of them | 9; 148 in that one | 94 to 106; 243 to 317 | 15 to 21 |

At 1.3, the third seed collapsed to a p99 of 11 s, as single fleet runs have. The model has no TCP, so no loss and no slow start. Its machines exchange fewer packets with gateways and clients than real ones, and each costs more,
so it **overstates what fewer lane peers save**. All figures below use 1.3.

## Options

18 lane nodes; the worst region's p99 in milliseconds, as the mean of seeds 1 to 4 of 20 s. Seed 2 is at the edge of a collapse, and any change moves it by 100 ms or more, so **differences under 30 are noise**.
Commit `f9b79dea` has the switches, except those of the last table.

| Option | p99 | Without seed 2 | Verdict |
|---|--:|--:|---|
| The old rules | 296 | 193 | |
| Triples: three members stay within one node per region | 228 | 185 | Kept, until [distinct pairs](append-limits.md#the-placement). All further rows have it. |
| The near follower as first successor | 252 | 202 | No gain |
| Transfer at twice the fleet's lateness instead of six times, also in a slow fleet | 223 | 175 | Within the noise |
| That, with half the threshold and a tenth of the time for which the fleet's lateness is remembered | 218 | 177 | The same |
| Transfer to a member whose mean lateness is a third lower, less 0.4 of its detour | 184 | 163 | Kept, in the form below |
| That, less the whole detour | 242 | 187 | Too late |
| That first form, without triples | 1,218 | 225 | Seed 2 collapsed |
| Lookahead to the 90th percentile of 64 rounds, above the round trip, up to 120 ms | 269 | 209 | Worse |
| Lookahead at once to half of a peak, which decays in 32 rounds | 236 | 215 | Worse |
| Lookahead to the median of 16 rounds, up to 360 ms | 281 | 225 | Worse |
| The kept transfer, with no lookahead for jitter; with 0.6 of it | 231; 200 | 194; 166 | The present lookahead is about the best |
| A gateway is slow if most of its forwards take over 15 ms; never by its own measure | 223; 240 | 178; 192 | No gain |

**More lookahead costs what it saves.** A lane has 8% of its region's transactions, so its own wait is in the p99, and with 36 lanes some lane always has a high lookahead. For one late lane, the best possible gain is half of its excess.
A leader also measures its commits through its own input, which is the queue that is late, while the aggregators are not waiting for it.

**Triples work by probability.** One starved member costs at most the way to the far follower, and two make every round wait. If 8% of the machines are starved, some lane has two with a probability of 48% among 36 different sets of members, and of 20% among 12 (calculated).
They apply only if no node leads two lanes: otherwise all lanes of a failed node would go to one successor.

Two further rules, each added to the kept ones, with a mean over 1 s. Runs of 16 s:

| Rule | Seeds 5 to 8 | 9 to 12 | 13 to 16 |
|---|--:|--:|--:|
| None | 232 | 221 | 178 |
| A follower whose mean lateness exceeds 20 ms counts as absent | 216 | 200 | 180 |
| A node sends its clients away at twice the median mean lateness | 216 | 216 | 180 |

Neither is built. The first is the better candidate, but its limit must be relative, since a real fleet's healthy machines come near 20 ms, and no fleet run was left to check that.

## The rule

It is the transfer to a steadier member that five members already had, for any region: [a member's cost](../docs/failover.md#a-late-leader) is its mean lateness, or half of its way to the home region. The return uses the same cost,
so a starved node no longer gets its lane back when its hold-off ends. It adds no constant of time.

| Worst p99, and east's p50 | Before | After |
|---|---|---|
| 18 nodes, seeds 5 to 8; 20 s before and 16 s after | 268; 104 | 223; 88 |
| 36 nodes, three seeds of 20 s, with a mean over 1 s | 243, 11,194, 317 | 209, 290, 210 |
| The same with five members | 11,208, 6,284, 19,441 | 245, 9,554, 258 |
| Elections in those 20 s, three members; five | 5 to 21; 19 to 63 | 9 to 19; 44 to 52 |

The last three rows' "after" also has the new rate of feeds. The fleet's run had the mean over 1 s too; the final 4 s give 223 and 204 on seeds 5 to 12, against 232 and 221.

## The churn

The model reproduces it: five members had 57 to 190 elections a minute and a p99 of seconds in every seed, where the fleet had 90 a minute.

- A hold-off now keeps the length with which it started. One that starts in a slow fleet has 3 s and is no relapse, so a fleet that is overloaded everywhere still recovers together. This change was not measured by itself.
- **The groups of five members stay.** Without them, four seeds of 18 nodes had p99s of 242, 4,805, 6,889 and 20,267 ms, and with them 211, 290, 178 and 4,184.
- Five members still change their leaders over twice as often as three, and collapse in one seed of three. No limit on a node's inherited lanes was built. With triples, a node has at most three.

## What failed

- **A mean over 1 s, without regard to the fleet.** It moved a lane while a backlog drained, and two scenarios of overload failed. Overload is uneven, and at its onset one node looks starved. Requiring a peak of twice the fleet's lateness
  still failed in one seed of four. The rule now rests while the fleet is late, and the mean is over 4 s again: with 2 s, one seed of eight failed. Starvation lasts for tens of seconds, so that costs nothing measurable.
- **Judging a gateway by its forwards' round trip**, over 34 ms. That figure does not follow a late round, but the p99 was the same or worse (203 against 204; seed 1 rose by 50). The hint's false alarms remain.
- The guess that the lookahead was the lever. The choice of the leader and of the members was.

## What remains

- Healthy machines' own tails, as above. On the fleet, 90% of the lanes now commit with a p99 of 55 to 68 ms, and the round completes with one of 120.
- A starved follower must still receive three lanes. Only a move to another machine relieves it, and nothing starts one. With [two in one lane](bug-two-starved-members.md), a later fleet fell to half of the rate.
- `node_with_too_little_cpu_keeps_the_latency_bound_with_every_seed` still fails, in about one seed of 30. In two traced seeds the node was degraded 210 and 250 ms after the fault, and its gateway learned that 130 to 160 ms later, through the same full input queue.

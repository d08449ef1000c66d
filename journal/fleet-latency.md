# Latency on hosts that withhold CPU time

## Problem

On 33 lane machines the acknowledgement p99 was 188 ms and east's median 67 to 94, against 42 on one machine. [The layouts' entry](fleet-layouts.md) has the fleet's runs.
The goal of 100 ms at 1.5 million tx/s is **not shown to be reached**. The changes below were measured in the simulator and on one machine; that entry has any later run on a fleet.

## Stages

Roles put samples into their `Outbox`, one per request, entry or round, and the transport adds them to histograms. The simulator thus has the same figures, and a scenario checks that the means add up
to within 3 ms. Ages and transits use the round clock, so no message needed a wall clock; marks gained one field. A status could not carry the histograms, because its bytes are released, so they have their own request.
The client's wait has no histogram, and the cost of the samples was not timed.

East's means in milliseconds. One machine is a 32-vCPU AMD EPYC with its data in memory and 12 lane nodes, at 300,000 tx/s; its three runs agree to 0.2 ms. The fleets are one run each.

| | One machine | 3 machines, 50,000 tx/s | 33 machines, 50,000 | 33 machines, 1.5 million |
|---|--:|--:|--:|--:|
| `gateway_wait` | 2.0 | 2.2 | 0.9 | 4.8 |
| From the forward to the close, by subtraction | 1.6 | 4.2 | 5.3 | 15.7 |
| `lane_commit_age` | 29.0 | 33.5 | 33.1 | 34.5 |
| The wait for the slowest lane | 5.8 | 6.3 | 15.2 | 29.8 |
| From the root to the node | 0.2 | 0.5 | −0.5 | 3.0 |
| Sum: `gateway_wait` + `ordering` | 38.6 | 46.7 | 54.0 | 87.8 |
| The client's median | 43.8 | 53.5 | 57.2 | 85.2 |
| The sum's rise over one machine; the median's | | 8.1; 9.7 | 15.4; 13.4 | 49.2; 41.4 |

At 50,000 tx/s the stages account for the median's rise to within 2 ms. At the peak they are 8 ms above it, because they are means of a long tail. There, the 15.7 ms include the
way to lanes that are led from another region. The negative figure arises because a node takes the first of two roots' summaries.

**The delay is concentrated.** Two thirds of the machines sync in 0.5 to 1.5 ms. Those with over 2 cores of steal time take 5 to 10 ms, with 6 to 21% of their syncs above 16 ms, for the whole run.

## A model

`cargo run --release -p lanecast-simulator --example measure_jitter` stops a quarter of 33 lane nodes and 6 aggregators for a third of the time, in pauses of up to 22 to 90 ms.
It gives medians of 65 and 83 ms in east and west, and a p99 of 135. Two fleets at 50,000 tx/s had 57 and 79 with 144, and 79 and 92 with 159. Packets and bytes cost nothing in it.

Figures are p50; p99 in milliseconds, the mean of 8 seeds of 8 s. The worst region's p99 differs by up to 43 ms between seeds, so changes of a p99 under 10 ms are noise.

| Members | Build | East | Central | West |
|---|---|---|---|---|
| 3 | Before | 65; 132 | 61; 116 | 83; 135 |
| 3 | With a lookahead for jitter | 58; 127 | 53; 118 | 76; 135 |
| 5 | Before | 52; 87 | 49; 79 | 74; 105 |
| 5 | With that, transfers within a region, and groups | 48; 80 | 47; 79 | 71; 102 |

**No timing rule that was tried lowers the p99 of three members.** A starved leader delays its own transactions, and a successor in another region costs as much. A starved follower in central can
be replaced only by the far one. Five members have a spare for both, and in the model that gains more than all rules together.
**A full-size fleet contradicted it:** there the further bytes overloaded the starved machines, and [leaders changed without end](bug-full-size-churn.md).

## Options

Each row is 4 seeds of an uncommitted prototype, which counted delays in whole rounds and judged a node by its late ticks.

| Members | Option | East | West | Verdict |
|---|---|---|---|---|
| 3 | None | 68; 133 | 85; 139 | |
| 3 | Lookahead to the 90th percentile of the commit delay | 59; 118 | 76; 138 | Kept |
| 3 | To the 95th, without a margin | 60; 130 | 75; 149 | The lane's own transactions pay for it |
| 3 | To the 80th, with the next row's hint | 61; 118 | 78; 137 | No better |
| 3 | The 90th, and a stuttering node's clients prefer another gateway | 58; 115 | 76; 136 | Within the noise, and not kept. It would also take packets off that machine, which the model cannot show. |
| 3 | The same, but a late batch takes the last closed round | 59; 117 | 76; 144 | The earlier round is kept. It also lowers central's p99 from 123 to 106. |
| 3 | The 90th, with a silence limit longer by three lookaheads, and no transfer below 150 ms of lateness | 59; 120 | 76; 139 | No gain |
| 3 | No lookahead, and a failure timeout of 120 ms | 74; 134 | 92; 157 | Worse, and the fleet's median agreed |
| 5 | None | 53; 86 | 74; 103 | |
| 5 | Only the gateway's hint | 53; 89 | 74; 103 | No gain |
| 5 | Only a transfer to the steadier member of the region | 49; 78 | 71; 93 | Kept |
| 5 | Both, and the lookahead | 48; 79 | 70; 95 | It adds nothing with five members |

## On processes

The same machine, 12 lane nodes and lanes, 300,000 tx/s, `141e3051` alternating with `3106ab92`. A leader in east stops for 10 to 20 ms and runs for 10. Each figure is the median over six seconds of all regions' quantile in one second.

| | p50 before | After | p99 before | After | East's mean `round_age`, before; after |
|---|---|---|---|---|---|
| No fault | 47.7, 45.8, 46.1 | 45.8, 45.8, 45.8 | 75, 69, 70 | 69, 69, 69 | 34.9; 34.8 |
| Stops, 3 members | 62.8, 57.7, 57.5 | 54.4, 54.9, 55.2 | 109, 82, 82 | 81, 82, 83 | 39.5; 36.0 |
| Stops, 5 members | 54.4, 53.1, 53.4 | 47.2, 46.9, 47.3 | 86, 82, 83 | 77, 77, 78 | 39.3; 35.5 |

The first run before was slower in all three cases, and had a failover in both with stops. One run after had one too. With five members, each run after had exactly one transfer, which its successor counts as `return`.

## Groups of five members

With five members on 33 machines, six nodes in west became degraded 0.23 to 0.27 s after they had received a lane, about 100 ms late, and five of them for `sending`. Each passed its lanes on, so the next one followed.
TCP's slow start is the likely cause: a successor had other followers than its own lanes did. `init` now keeps a lane within two or three nodes per region. With an even number per region, a node has at most 5 peers, where it had 8 on that
fleet. **The groups did not end such degradations**, and let one node inherit six lanes, in [the run at full size](bug-full-size-churn.md). The simulator has no slow start. A grace period for a new leader was not built: it would also delay the detection of a node whose link is too slow for its lanes.

## Not built

| Idea | Why |
|---|---|
| Overlapping syncs | A healthy machine syncs in under a sixth of a round. Recovery also relies on at most one torn group. |
| Committing on either pair | Roots already do. The other pair of a lane's own region is 30 to 50 ms slower by geometry. |
| A round length that follows the load | Rounds of 16 ms cut a machine's packets by a fifth, with no visible gain in [one run](fleet-layouts.md). |
| Fewer packets from the lane role | Simulated with 18 nodes, a node writes per round 8 times to other lane nodes, 6.7 marks, and about 2 probes and announcements. The latter are the all-to-all traffic, and grow to about 4 with 33 nodes (derived). A machine sends 65 to 85 packets per round, so even heartbeats and probes together are under a tenth. |
| Summaries to gateways first | An aggregator's step takes 0.1 ms. |
| Five members as the default of `init` | They write and send 5/3 as much, and failed at full size. The [sizing guide](../docs/deployment.md#layout) keeps three. |

## Wrong guesses

- That the group commit was a main cause. The 5.5 ms had been sampled on one machine, probably a starved one.
- That fewer elections would lower the latency. Waiting for a starved leader is dearer.
- That late ticks identify a starved machine. On the fleet its ticks were 1 ms late on average, and its syncs and transits 4 to 25. The transfer therefore uses the mean of all kinds of lateness.
- That delays can be counted in ticks. A reply waits for the follower's tick, and the leader sampled at its own, so a healthy lane varied by two rounds. An existing scenario failed with 8 ms more in east, and passed once commits were timed when they occur.

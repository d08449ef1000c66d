# Where the time goes after credit, input limits and the new leader rules

## Question

On one fleet at full size, what do [credit from each leader](leader-credit.md), [limits for starved members](append-limits.md), [the lookahead](lookahead-by-whole-delay.md) and [the leader rules](stable-leaders.md) gain over 0.4.0?
Does more load still order more, and does the peak hold for 12 minutes? One machine has neither the cores nor the separate links. [The earlier table](time-budget.md) has the limit and how it is counted.

## Method

180 virtual machines of 4 cores, taken as they came, laid out as [before](full-size-run.md#method), without statements. `502d1065` alternated with `7601c1c2`, both built without LTO. **Both had the newer load generator and client**, because the older one writes no report
when a trial ends. Short runs have 25 s after a ramp of 5 s. **These hosts were the least starved so far:** they withheld 0.2 cores from the median lane machine, and 1.5 to 1.7 from the worst. [Later fixes](integrating-credit-limits-and-leaders.md) are not in these runs.

Every short run ended before some replica had reached the head, so its check failed on coverage, and mostly on the sums of the blocks that such a replica lacked. No block that a report lists with equal counts had different sums. Only the long run has a complete check.

## 1.5 million tx/s

Milliseconds, in the order of the runs. The limit is 32 to 40 in east, 30 to 38 in central and 50 to 58 in west.

| Build | Acknowledgement p50: east; central; west | Worst region's p99 | That on the load machines that kept their schedule (their number, of 18) | Result p99 | Median second's p99 | Leader changes |
|---|---|--:|--:|--:|--:|--:|
| New | 79; 77; 93 | 321 | 321 (18) | 339 | 160 | 7 |
| 0.4.0 | 82; 80; 103 | 495 | 527 (15) | 523 | 147 | 18 |
| New | 76; 75; 96 | 294 | 294 (13) | 337 | 177 | 7 |
| 0.4.0 | 88; 84; 100 | 477 | 400 (13) | 512 | 190 | 13 |
| New | 82; 74; 99 | 273 | 269 (14) | 326 | 158 | 8 |
| 0.4.0 | 85; 86; 111 | 283 | 263 (15) | 337 | 177 | 10 |

The median is at twice the upper limit: within it in west, and up to 2 ms above it in east and central. **The p99 is 0.62 to 0.96 of 0.4.0's, not half.** The typical second is no better; the gain is in the bad ones.

## More load

| Offered | Build | Millions acknowledged per second | Worst region's p50; p99, ms | Longest gap, ms |
|---|---|--:|---|--:|
| 2.25 million | New, twice | 2.26; 2.24 | 125; 594 and 102; 659 | 642; 369 |
| 3 million | New, twice | 2.61; 2.65 | 363 and 595; not drained | 568; 850 |
| 3 million | 0.4.0, once | 2.50 | 473; not drained | 969 |

0.4.0 had ordered 1.27 million on more starved hosts, and did not collapse here. So this fleet shows no collapse of the new build, but **does not show that the changes prevent one**. The unanswered postings were those of one or two load machines, whose banks are the largest.

## 12 minutes

One run, with trimming, a lane node's pause of 3 s at 120 s, and another's kill for 20 s at 240 s. **All 1,083,766,027 postings were answered, with no violation.**

| Figure | Value |
|---|---|
| Acknowledgement p50; p99 | East 76; 195. Central 78; 170. West 96; 186. The worst p99 of the 14 load machines that kept their schedule is 177. |
| Result p99 | 232, 204 and 203 |
| Leader changes | 60 in the logs: 22 returns, 21 failovers and 17 degradations |
| Worst second's p99 in the 5 s from the pause; from the kill | 358; 301 |
| Longest gap | 451 ms, at 611 s, on the 16 load machines that were answered from the start |
| The other two | Their first answers came after 2.8 and **8.2 s**, which hides their later gaps. They have the largest banks. The second printed no progress for 12 s, so the generator is the likely cause. |
| Replicas | All 117 apply-only ones have a lag p99 of at most 700, and the median one 244. The three full ones have 12 to 14 s. |

## Phases

P50; p99 in ms, in west. The first two columns are the second pair of runs.

| Phase | 0.4.0 | New | New, 12 minutes |
|---|---|---|---|
| A gateway forwards a posting | 3.1; 71 | 2.9; 9 | 2.9; 8 |
| The forward and its admission result | 7.9; 37 | 7.8; 55 | 7.7; 99 |
| Half of the lanes have committed a round, from its end | Not recorded | 36; 44 | 37; 45 |
| 90% have | Not recorded | 45; 54 | 47; 55 |
| **The last has** | **62; 296** | **49; 83** | **50; 91** |
| From the forward to the summary, with the lane's lookahead | 90; 390 | 83; 185 | 84; 166 |
| The wait for the results | 7.8; 100 | 9.0; 45 | 6.8; 37 |
| Half of the 120 replicas have applied it, from its due time, in all regions | 99; 428 | 94; 322 | 94; 217 |
| 90% have | 123; 475 | 116; 434 | 117; 346 |
| The last has | 15,188; never | 6,461; never | 7,833; 14,746 |

A lookahead lowers a round's age without helping the lane's own postings, so only the row from the forward compares the builds.

| A lane machine's 4 cores: median; 90%; highest | 0.4.0 | New | New, 12 minutes |
|---|---|---|---|
| Computing | 0.53; 0.62; 0.66 | 0.56; 0.67; 0.75 | 0.58; 0.65; 0.74 |
| Sending, receiving and writing: in the process | 0.32; 0.35; 0.38 | 0.29; 0.34; 0.39 | 0.28; 0.32; 0.34 |
| Sending and receiving: outside it | 1.43; 1.50; 1.57 | 1.34; 1.51; 1.54 | 1.32; 1.50; 1.62 |
| Withheld by the host | 0.18; 0.91; 1.53 | 0.17; 0.76; 1.65 | 0.19; 0.72; 1.66 |
| Idle: waiting for the next round, a peer or a sync | 1.50; 1.74; 1.92 | 1.53; 1.82; 2.05 | 1.50; 1.88; 2.11 |
| Share of the time with a busy disk | 0.12; 0.22; 0.34 | 0.12; 0.20; 0.29 | 0.14; 0.21; 0.35 |
| MB/s sent; the limit is 65 | 93; 110; 127 | 69; 103; 109 | 73; 95; 117 |
| 1,000 packets/s sent | 14.5; 16.0; 20.6 | 13.1; 15.3; 17.6 | 13.5; 15.1; 16.8 |

Why the last were last: in the long run no leader caused over a tenth of the wait for the last lane, and the six that caused most had lost at most 0.5 cores. The last replicas were the full ones, which cannot receive the stream.

## One machine

32 otherwise idle cores, with the data in memory. Three runs of each build alternately, with no violation. The first workload has 18 lane nodes and lanes at 300,000 tx/s, and limits a leader and a follower of one lane to 7 MB/s.
The second has 24 at 400,000 tx/s, of which a changing quarter stops for about half of the time.

| Workload | Figure | 0.4.0 | New |
|---|---|---|---|
| Two slow links, seconds 7 to 25 | Thousands acknowledged per second | 216, 194, 198 | **300, 301, 300** |
| | The median second's p99, ms | 12,739 (late generator), 11,751, 11,870 | **152, 194, 152** |
| Stopping nodes | The median second's p99 | 147, 146, 152 | 137, 133, 137 |
| | The worst second's | 193, 220, 272 | **356, 365, 317** |
| | Leader changes | 14, 15, 16 | **29, 28, 28** |
| `peak.toml` at 1 million | The median second's p99; node cores | 74, 73, 73; 15.9, 13.9, 13.7 | 72, 72, 72; 13.3, 12.9, 13.1 |

Two variants of the slow links, three runs each of the new build only:

- **3 MB/s, too slow even for the one lane:** 293,000 tx/s. Lanes without a slow member have a p99 of 157 to 261 ms.
- **24 lanes on 12 nodes, at 11 MB/s: it still collapses.** 247,000 to 250,000 tx/s, a p99 of 11.3 s and delivery gaps of 2.9 to 3.7 s, with a late generator. With two lanes per leader, `init` lets two nodes share several lanes. Whether those links could carry them was not checked.

## What stands in the way

1. **The tail is now each posting's own path, not the last lane.** In the long run a round is complete after 91 ms at the p99, while a forward takes 76 to 110 and the wait for results 37 to 58. A posting passes a load machine, a gateway and a leader, none of which has a substitute within a round.
2. **No lookahead removes stalls.** [Replayed on real delays](lookahead-by-whole-delay.md#options), the best one gains 5 ms of the median and nothing of the p99.
3. **Sending still takes three times the CPU time of computing**, in about 105 packets per round. That work was not started.
4. The four changes were measured on a fleet only together. Their own gains are simulated or replayed, in their entries.

## After the fixes of the controllers

32 otherwise idle cores, data in memory, without LTO and without a run of 0.4.0 beside them. The first run had an intermediate build, and the second the one that [tolerates a varying delay](bugs/varying-delay-taken-for-queue.md).
No run had a violation or an unanswered call. A star marks a late generator.

| Workload | Figure | First run | Second |
|---|---|---|---|
| Two slow links | The median second's p99, ms, at the whole rate | 210* | 200* |
| The same with [24 lanes on 12 nodes](bugs/two-slow-links-share-all-lanes.md) | That; the longest gap | 189; 736 | 154; 1,886 |
| Stopping nodes | That p99; the worst second's; leader changes | 154; 405; 24* | |
| `peak-region-loss.toml` | The longest gap, against a goal of 400 | 682* | 332 |
| A region returns from a cut into a surge | The highest second's p99 from 4 s after the cut | 100* | |
| A quarter of the postings are retried after 10 to 15 s | The highest second's p99 | 71 | |
| [One of three nodes behind 0.5 MB/s](bugs/slow-link-node-is-reelected.md), on two cores | The longest gap of 20 trials | | 220 |

The node that resigns without a transfer did not recur, so its cause is still unknown.

Four of the seven `capacity_benchmark` tests failed in one run, all seven at once on four cores each: both bounds of 1.2 times the p99 after a stall and beside a flood, the mean share at ten times the capacity, and the share of `busy`
in `overload_is_refused_as_busy_and_ends_without_a_restart`. They were not analysed, nor compared with an earlier build.

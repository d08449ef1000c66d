# Credit from each leader

## Problem

Each gateway sized one total window from delays that it shared with the whole cluster ([measured queues](measured-queues.md)). Nothing bounded the sum over gateways, and it failed in three ways:
[it grew under timeouts, and 900 least shares exceeded it](bugs/overload-collapses-admission.md), and [it ignored a minority of full leaders](bugs/leader-refusals-shrink-no-window.md).
A second mechanism, the leader's [append window](egress-budget.md#the-append-window), refused what the first had let through.

## Design

[The docs](../docs/limits.md#credit) have the rules and the numbers. Both old mechanisms are deleted. The window of a client stays: it slows a flood at a queue of one round, long before a lane is saturated.

| Question | Choice | Why |
|---|---|---|
| One window per leader or per lane? | Per lane | A slow lane would hold nearly all of a common window: with 12 lanes on the node, over 1 s of queue (derived). |
| What proves a rate? | Committed bytes only | They cannot exceed the capacity, so nothing inverts. Resends use credit and prove nothing. |
| What is in flight? | From the forward to the lane's commit | The time to the summary includes the slowest lane and the lookahead. |
| How is credit stated? | Free bytes, directly after the admission results | A cumulative limit leaks with each lost request. |
| Queue or path? | A probe halves the window, on the round clock | Only a change of the load tells a slow sync from a full disk. The earlier drains cost 8%; this one keeps 100 ms in flight. |
| Where does the excess wait? | Per lane, in the gateway and in the client | With refusals instead, the client resends. With session credit alone, one lane blocks the others. |
| Many banks with large records | Deficit round-robin under the lane's credit | The sum is exceeded by at most one record per gateway and lane. |

## What failed

All in the simulator.

| Attempt | Result | Change |
|---|---|---|
| The peak rate sizes a saturated window | Bursts of commits overstated it by half, and each probe then measured a longer base | The mean rate |
| The forwards' queue counts as base | Where a gateway shares its leader's CPU, the base rose to 470 ms, and 0.55 of the capacity was used | At most 40 ms of it |
| That queue is reported with the next request | The report waited in the queue that it described | The connection of small messages, and the age of the oldest request |
| Time without commits counts as a standing queue | A leader that is stopped for two thirds of the time fell to a fifth of its load; the largest bank's p99 was 3.6 s | A gap counts 40 ms, and widens the window. The p99 is 0.46 s, as for the other banks. |
| A new leader starts with 256 KiB, and a relayed gateway with a fixed 2 MiB | Gaps of 4.6 to 9.9 s after restarts behind links of 2 MB/s | 64 KiB each; 0.4 to 2.8 s |
| A probe at 0.8 times the base, with the 48 KiB | The base settled at 300 to 500 ms instead of 60, and 5 of 16 seeds had a gap above 2 s | 0.6 and 16 KiB; 0 of 16, and 1 of 16 in a later build |
| A new leader inherits the rate of the last 250 ms | Its predecessor had already slowed down; 6 of 8 seeds had a p99 above 250 ms | The highest of 1.5 s; 4 of 8 |
| A probe every 2 s at any base | With syncs of 640 ms the lane probed half of the time; a p99 of 4.4 s | A pause of 8 bases; 1.8 s |
| Each waiting client gets an equal part of the lane's credit | Small banks that had waited once diluted the part of the backlogged one | At least what it forwards in 80 ms |
| Any wait for a lane is a client's backlog | The growth of an idle lane's credit started the client's limit, which then lasted for seconds | Waits must recur for 250 ms |
| A queue of 60 ms, and a window that opens in 0.5 s | It oscillated with a period of 1.1 s. A [starved follower](append-limits.md) gave each pause to other lanes, and 0 of 8 seeds kept a p99 below 400 ms. | 90 ms, and 2 s near the limit; 8 of 8 |
| 90 ms everywhere | At ten times the capacity, the most loaded node was degraded in 3 of 8 seeds | Less where the queue is before the leader; 1 of 16 |

The last constant is fitted: with a share of 0.4 instead of 0.6, 5 of 8 seeds failed. These scenarios are chaotic near the thresholds of a degradation.

## Results

Simulated, one seed. Leaders' rules and the lookahead changed at the same time, so only the first two rows compare the admission alone.

| | Total window | Credit |
|---|---|---|
| 1.5 times what the disks write: the smallest bank's p99 | 818 ms | 218 to 282 ms, by the build |
| Ten times the capacity: the first second; the others | 69%; 96% or more | 65%; 92% or more |
| Three times what the disks write, with a restart: the share of the capacity; the longest gap | | 95%; 455 ms |
| The same without credit, as below cluster version 4; forwarded bytes per acknowledged one | | 95%; 471 ms; 1.26 against 1.03 |
| Syncs of up to 640 ms at a light load: the p99 | | 1.1 s; 2.1 without idle ticks |
| A pause of a lane node before three times what the links carry: the longest gap | | 189 ms |
| One lane of a bank gets no credit for 4 s: the p99 of its other lane | | 42 ms |
| Both followers of a lane receive two thirds of its rate: the p99 of other regions | | 147 to 153 ms; the target is 150 |

On real processes with disks of 25 MB/s, three pairs of runs each on a busy machine:

| | `7601c1c2` | Credit |
|---|---|---|
| A restart at 2.5 times the capacity: the longest gap afterwards | 3 to 9 s | 0.23, 0.33, 0.34 s |
| 900 banks with payloads of 32 KB at 1.6 times the capacity: the longest gap | 3.8 to 5.1 s | 0.46, 0.22, 0.22 s |

**Costs.** A load that starts within a second of an election waits for the window to grow: in one scenario the p99 of the first 3 s was 287 ms instead of 77. A leader adds one small message to each write
to a gateway, and writes every round while that gateway's credit is low. A file of a million payments took 2.7 s, and 2.0 s again, against 3.2 and 2.7 before: one run each, on a busy machine, with builds that differ in more than
the admission. The CPU time at peak load has no valid measurement, because the generator was late in every run.

## What stands in the way

- **Feeds share the saturated links.** With a short queue of appends, 16 MB/s are ordered where the scenario expects 17 of 20: the links are over 90% busy, and a replica that is behind spreads its feeds over all three.
  With one source of feeds, 16.5 to 19 are. The total window reached 18 with the scenario's seed, and failed it too once lanes closed their rounds ahead.
  Since a node stays degraded while it limits its input, 8 seeds order 10.6 to 19: in the one that was traced, a node that its peers reached late gave its lane to one of them.
- **The replies' queue.** A follower's replies wait behind its own appends. With all links saturated, one lane then used 5 of its 7.5 MB/s. [The window now allows for it](bugs/overloaded-links-degrade-their-receiver.md).
- **A sudden loss of capacity.** An open lane has up to 0.55 s of its earlier rate in flight, which takes seconds on a link that has lost nine tenths.
- **The client's memory.** A waiting call keeps its whole frame, so a lane that stays without credit ends up blocking a bank at `memory_bytes_max`.
- **The controller has about 30 constants**, more than the one that it replaces.

# A leader whose two clocks both stop

[A later design](client-clock.md) replaces this mechanism, and closes both remaining cases.

## Problem

A suspended virtual machine stops its monotonic and its wall clock. Afterwards the leader's samples of its peers' clocks look new. [The first design](clock-agreement.md)
left that outside the fault model, and 600 random runs with such stops pass. Directed scenarios found three early commit times, of which the leader could have known:

| Case | Cause |
|---|---|
| The leader and its gateway are suspended, and no election deposes it: a follower is down, or the lane has one member | A request arrives before any peer's report |
| One peer has reported the true time, and the other has crashed | The leader's clock and its old sample of the crashed peer outvote the correct clock |
| A gateway on another machine sends throughout the stop | Its lead was compared with that of its previous request, so it grew without a jump |

## Mechanism

- A reading of any peer or gateway that is over 2 s ahead of the agreed time discards all samples. A clock that stays ahead does so once, so a fast clock stops no leader.
  This one rule replaces the two for gateways and for peers.
- A leader whose other voters cannot elect a successor holds each request of its own gateway until a peer has answered a later probe with a clock that agrees.
  The hold precedes the lookup of the IDs, because admission relies on the order of the index's completions.
- If the followers can elect, they do so within the stop, and the old leader's entries never commit.

## Options

The worst region's median acknowledgement latency, simulated: three regions with round trips of 30, 50 and 80 ms, 2,000 tx/s, gateways in the lane nodes.

| Lane nodes | Down | No hold | Hold without a possible successor (chosen) | Always hold |
|---|---|--:|--:|--:|
| 3 | None | 57 ms | 57 ms | 113 ms |
| 3 | East | 94 ms | 113 ms | 113 ms |
| 3 | Central | 149 ms | 175 ms | 175 ms |
| 3 | West | 95 ms | 94 ms | 94 ms |
| 9 | None | 58 ms | 58 ms | 58 ms |
| 9 | One | 92 ms | 92 ms | 91 ms |

Followers that refuse an entry with an old time were rejected without a build. They cannot tell it from a delayed entry, and the leader's longer log wins the next election anyway.

## What failed

The first version passed the scenarios and 600 seeds, and collapsed under load with one of three nodes down. Gateways took the hold for a queue before the ID index or the order,
and shrank their windows to the minimum: nine `corruption` tests got `busy` for 60 s. `AdmissionResults` now carries `held_us`, which counts as path.
At 64 MB/s with the central node down, calls went unanswered before, and now have a p99 of 180 ms (`confirmation_of_the_time_costs_no_throughput`).

## What remains

In both cases the request must reach the resumed leader before any message of another machine does. Each has an expected failure.

| Case | Fix, not made |
|---|---|
| The followers lose their majority during the stop, or shortly before it | Always hold. That doubles the healthy latency with one lane node per region, and costs little with more. |
| No election deposes the leader, and the gateway is another node on its machine | Compare hosts instead of node IDs. It was not tested under load, and applies to every local cluster. |

Random runs therefore stop both clocks only while no other fault awaits its repair.

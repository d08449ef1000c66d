# A leader's `busy` shrank no window

## Symptom

On 180 machines at 1.5 million tx/s, of which several lane machines lost over half of their CPU time, two runs of `e1165f18` fell to 0.3 to 0.9 million per second. The load machines sent 28 to 39 MB/s instead of 22.

## Measured

The counters of all 36 gateways, in millions of attempts. The windows were not logged.

| Run; seconds | Answered by a leader | Ordered | `busy` | Waited over 500 ms in a gateway | Mean `forward_round_trip`; `ordering`, ms |
|---|--:|--:|--:|--:|---|
| Without subscribers; 5 to 25 | 30.5 | 27.3 | 1.3 | 2.3 | 32; 217 |
| The same; 25 to 45 | 38.7 | 24.4 | 14.5 | 1.2 | 75; 394 |
| With subscribers; 5 to 35 | 29.1 | 23.4 | 8.0 | 2.9 | 35; 574 |
| The same; 35 to 65 | 63.7 | 42.7 | 20.8 | 0.8 | 39; 540 |

A gateway refuses for its windows only after 500 ms, so **leaders gave most of the refusals**: about nine tenths in the second and fourth rows, and two thirds in the third. In the second and fourth, a third of all forwarded attempts were refused.
No counter says which limit of a leader that was: its [append window](../egress-budget.md), its pending batches or its headers.

## Inferred

A refusal frees its share of the window at once, and a few full leaders do not move the [median queue delay](../measured-queues.md). So the gateway keeps forwarding to them, and the clients resend what is refused. Those bytes cross the link
of the machine that is already too slow. Whether they caused the low rate or only followed it is not known: 0.3.0 also failed on these machines.

In the third row the mean path was at the bound of 0.54 s, so the total window probably limited the rate too.

## Fix

A gateway forwards only within [its leader's credit](../leader-credit.md), so leaders no longer refuse for their queues. `credit::restart_at_three_times_the_capacity_keeps_the_throughput` bounds the forwarded bytes per acknowledged one at 1.1.
It has not been measured on those machines.

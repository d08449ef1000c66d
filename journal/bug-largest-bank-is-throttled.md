# A delay that no window could shorten throttled the largest banks

**Fixed** by [measuring the queues where they are](measured-queues.md), which also has what became of the proposal below. The tests are `admission::rounds_that_stay_late_throttle_no_bank` and
`admission::bursts_of_late_rounds_leave_no_backlog`. The rest of this entry describes the design before it.

## Symptom

In a run of 12 minutes at 1.5 million tx/s, with five members on hosts that withheld CPU time, the largest bank got about 100,000 of its 165,000 tx/s. It got 470,000 once the others had ended, and the result's p99 was minutes.
The mean age of a round at its completion was 180 ms. That run has no record of the windows.

## Measured, in another run

A run of 60 s with three members and 120 replicas held its rate. Its gateways logged 55,604 intervals of `CongestionControl`, of which 2,203 had a backlogged client.

| Median; 90th percentile | All intervals | Backlogged |
|---|---|---|
| Latency above the base, ms | 15; 40 | 26; 94 |
| Jitter, ms | 10; 15 | 12; 16 |
| Total window, MB | 16.8; 16.8 | 2.8; 7.3 |
| Client window, MB | 37; 50 | 27; 38 |

- **The total window was the limit.** The client window was above it in every backlogged interval. In 83% of them the largest client counted as catching up, so a usual rate that a change of gateway had reset was not the cause here.
- **One late interval removes most of it.** 343 times, a gateway without a backlog lost more than half of a window of over 12 MB in one interval. The latency was then at least 80 ms above the base, 93 at the median, and 1.6 MB remained at the median.
  `Window::adjust_size` does that: above the target, the size is at most 1.1 times the peak rate times the target.
- **The backlog outlasts the delay.** Only 5% of the backlogged intervals were above the target. The 16 seconds with more than 25 backlogged intervals had a longest excess of 54 to 272 ms, and a median one of 11 to 38.
- The estimate of the jitter, a median change, stayed near 10 ms. It never approached the tolerated 80.

## Inferred

The base is the lowest sample of 2.25 s. Every round waits for its slowest lane, so on starved hosts the typical latency is far above that minimum without any queue, and the controller takes the difference for one.
It shrinks the window `W` until its tolerance, 80 ms × (16.8 MB / `W`)^(1/6), equals that excess. If sending less does not shorten the delay, `W` settles at 16.8 MB × (80 ms / excess)^6:

| Persistent excess | Window | Postings per second of one gateway, at a base of 80 ms |
|---|--:|--:|
| 80 ms | 16.8 MB | 410,000 |
| 100 ms | 4.4 MB | 95,000 |
| 120 ms | 1.5 MB | 29,000 |

All gateways get the same window, so it binds only at those with the largest banks. The second row matches the symptom, but that run's base and excess are not known, so the match is no proof. The periodic drain takes a further share while a client is backlogged.

Whether those banks could shorten the delay was not tested. [The stages](fleet-latency.md) suggest that they mostly cannot: the time is in the wait for the slowest lane, and is also there at 50,000 tx/s. It does grow with the load.

## The proposal

Measure the queue where it is, in place of subtracting a minimum from the whole latency. A leader knows how long a request waited for it, and how long its lane's entries take to commit. The gateway would limit what it has in flight per leader
by that delay, and leave out the time from the lane's commit to the summary, which other lanes cause. A starved node then slows its own lanes' share, until it gives them up. A fixed bound on memory covers a stalled order.

This would replace the total window's base and its drains. The risk is an overload of the aggregators, which only the omitted time shows.

First reproduce it in the simulator: skewed banks below the capacity, and a quarter of the lane nodes stopping so that the median excess is 100 to 120 ms.

# A replica that is down for 10 minutes

## Problem

A replica should rejoin within 30 s after 10 minutes at 1.5 million tx/s. **The rate, the 30 s and a level p99 were all
missed**; `journal/runs/catch-up.md` has the one full run. The short runs below lasted 40 to 60 s and were stopped before
their checks. Each is one run, on 57 machines of 4 cores.

| Fleet | Million tx/s | Change | Lag of the three running replicas at the end, s |
|---|---|---|---|
| 1 | 1.5 | A shared lag outlasts a stall of the link | 11 to 21 |
| 1 | 1.5 | And `failure_timeout_ms = 1000` on replicas | 11 to 19 |
| 1 | 1.0 | Default timeouts | 5 to 20 |
| 2 | 1.2 | A slow source is left | 0.6 to 1.3 |
| 2 | 1.5 | The same | 5 to 9 |
| 2 | 1.5 | And rounds of 16 ms, with timeouts of 60 ms, and 200 ms on replicas | 3 to 7 |

The two versions never ran on the same fleet, so some of the gain may be the machines'.

## Wrong guesses

- **A replica's link is its limit.** A machine that received 924 MB/s when idle got 200 MB/s as a replica. One or two lane nodes
  per region had 3 to 3.5 MB in their socket to each replica, and most others about 1 MB or less. The slowest source set the rate.
- **False failovers waste the link.** A small rehearsal suggested it: a replica with one nearby source and 1.3 cores of steal
  time received 80 MB/s, applied half of that, and stayed 7 to 10 s behind at 140,000 tx/s. But cutting the switches from about
  400 to 65 gained nothing on the large fleet. The rehearsal's case is not fixed: the new rule for stalls needs four sources.
- **A rate that holds for a minute holds for twelve.** At 1.2 million there was no slack for a host that withholds a core.

## Faults

| Fault | Fix |
|---|---|
| A slow source made all other lanes use up their credit and lag too. That counted as a shared lag, so it was never left. Each of its bursts also reset the detector, and it passed every probe once idle. | Lanes without credit do not count; a burst resets nothing during a replay; no return before the head |
| With all peers more than 1 s behind, none took a fresh snapshot. The returning replica restored one that was 45 s old. | Peers up to 10 s behind take one. Found by the full run, and tested only in the simulator. |
| `bench --sums` would have reported a gap and different sums for any replica that restored a snapshot | The comparison starts at the snapshot |

## What remains

- One lane node that lost 1.2 to 1.8 of 4 cores raised the p99 to tens of seconds. Two lanes' leaders resigned 21 times, and that node
  was still resigning with `slow_commit` 100 s after its first time, so leadership keeps returning to it. A backoff was not tried.
- Replicas switched the source of a lane 5 to 11 times per second in the full run.
- A lane is read from one member at a time. Not tried: more lane nodes, which would need less of each connection.

## Test

`replica_that_is_10_minutes_behind_reaches_the_head_under_load_with_one_snapshot` simulates the outage with one lane at 4 MB/s, and a replica that can process a quarter more.
It passes: the replica is at the head within 4 s. It does not reproduce the fleet's failure, which has not been run again.

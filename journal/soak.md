# A soak that can be level

## Problem

Every earlier run lasted under two minutes on an empty cluster, and its report had only peaks and totals. Nothing showed whether trimming, pruning and expiry keep up for hours.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| How do IDs expire within minutes? | Dates from 2000-01-01 on, one per `day_s`. A horizon must be an hour in the past, and records are dropped by the hour. | UUIDv7 with a fast clock. It would not exercise the dates. |
| Which date has a posting? | That of its due time. The generator runs each bank's arrivals once in advance, so the bytes stay a function of the sequence number. | The sequence number over the mean rate. A small bank's Poisson arrivals drift by over a minute in 45, and its IDs would be `too_old`. |
| Who expires and prunes? | The real commands, as child processes | Library calls, which would not test what an operator schedules |
| Which p99? | The median of each interval's seconds, so that the minute's fault does not hide a drift | The interval's p99, which is the fault's. The events have their own figures. |

## 25 minutes at 20,000 tx/s

`workloads/soak.toml` with `duration_s = 1500`, at about `01b1f161`: 3 lane nodes, 12 lanes and 3 replicas with emulated round trips, on 4 cores of a busy machine, with the data in memory. One run.
It had 25 faults, 30 million transactions and no violation; the longest delivery gap was 639 ms. Memory is the largest process's, and the disk figures are the highest sums over all nodes.

| Until, s | Lane node, MiB | Replica, MiB | Archive, MB | ID indexes, MB | Replicas, MB | WAL, MB | Files | p99, ms |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 170 | 454 | 222 | 687 | 196 | 98 | 1,957 | 477 | 70.5 |
| 340 | 577 | 234 | 781 | 219 | 100 | 1,822 | 516 | 72.4 |
| 680 | 580 | 210 | 782 | 216 | 105 | 1,843 | 540 | 73.2 |
| 1,020 | 580 | 214 | 781 | 222 | 110 | 2,035 | 553 | 73.4 |
| 1,360 | 571 | 216 | 782 | 216 | 114 | 1,855 | 562 | 70.8 |
| 1,500 | 571 | 241 | 783 | 189 | 116 | 1,885 | 565 | 68.9 |

Two things are not level, because no command deletes results:

- Each replica's results grow by 0.22 bytes per transaction. Commit times are stored per round, so a higher rate takes less per transaction.
- The archive keeps about 2 files per checkpoint.

The faults restart a lane node every 3 minutes, which can hide a slow leak. The run is too small for the ID filters to spill, and had no statements.

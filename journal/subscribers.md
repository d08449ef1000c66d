# Subscribers and exports share their reads

All runs were on one machine of 32 cores that other work kept at a load of 25 to 190, built without link-time optimization. Times are
diagnostic, and each figure is one run unless it lists several. "Before" is `abc1c81`.

## Problem

Each tail behind the replica's last 32 MiB opened its own stream of the whole order. That window is 86 ms at the peak, and a failover takes 800 ms.

| Run | Before |
|---|---|
| 200,000 tx/s, 12 lanes, 3 replicas, 900 subscribers, one replica paused for 2 s | 346 subscribers were still behind 30 s after the load |
| 200,000 tx/s, default topology, 900 subscribers, no fault | 668 never reached the end, and a replica lagged by 20 s. Any hiccup starts the collapse. |
| `measure_tails` at 80,000 tx/s: 900 banks resume 3 s behind | None at the head after 40 s; the lane nodes sent 26 GB |

The live stream of those 40 s is 0.8 GB, so the private streams are the cause. The empty frames of a waiting tail also renewed its client's deadline, so an
export that got no turn never failed.

## Choice

**Chunks.** Tails read shared chunks of about one round, each with one index of its readers. The earlier index was per batch, so 150 tails made
1.2 million searches per second (derived). A chained hash table replaced its sort.

**Scans.** At most four scans read history, and no tail owns one. Two designs were rejected without being built:

- One sweep from the lowest position reads the fewest bytes, but a bank that is 3 s behind would wait for an export of a month.
- Scans with equal shares move at one speed and never merge. If each share is below the live rate, all fall behind. So the scan nearest to
  its end gets four times the share of another. With a ratio of 1, `distant_scans_merge_and_reach_the_head_on_limited_bandwidth` fails.

**Pings.** The first version took a full socket as the sign of a stopped reader. That was wrong: the buffers hold about 10 MB, which for a small
bank are the rows of gigabytes, so unread tails competed like real readers. A client now answers a ping when it has consumed what precedes it.

| `measure_tails`, 80,000 tx/s; three exports of 1.2 million positions each | Before | Scans | Scans and pings |
|---|---|---|---|
| Alone, s | 1.20, 1.14, 1.12 | 1.09, 1.12, 1.15 | 1.07, 1.11, 1.14 |
| Beside 64 unread tails per replica: large banks from position 0 | 6.97, 1.15, 1.14 | 2.90, 1.57, 1.15 | 1.16, 1.13, 1.13 |
| Large banks from 64 positions | 7.51, 1.37, 1.42 | 2.35, 2.18, 1.16 | 1.27, 1.15, 1.13 |
| Small banks from 64 positions | 10.30, 8.28, 8.96 | 2.38, 2.42, 1.12 | 1.24, 1.16, 1.16 |
| Largest growth of a replica, MiB | 626 | 140 | 160 |
| 900 banks resume 3 s behind: all at the head after | Never | 0.8 s | 1.1 s |
| 900 banks read from position 0 | Never | 5.1 s | 4.5 s |

With range fetching the worst export took 1.48 s against 1.13 to 1.25 s, the growth was 134 MiB, and the banks needed 1.0 and 5.2 s. An export
runs at the 256 MiB/s that one lane node spares for history.

**The window.** `2d0cc3a` kept 2 s on every replica. That was a mistake: the first write to a page cost 3 s per GiB on this virtual machine, so at
1 million tx/s replicas without a subscriber spent 60% of their thread on page faults. Since `6fce50d` the window grows by 32 MiB/s, and only while a
live tail answers pings. It therefore needs 23 s to reach its size at the peak rate. Until then, and on a replica that had no subscriber, a failover uses a scan.
Writing the pages on another thread was not tried: the allocator would hand that thread the free pages first.

**Frames.** One frame per tail and round is 19,000 writes per second and replica (derived), and as many wake-ups in the clients. Small frames now share
8,000 per second, so a few tails lose nothing. At 200,000 tx/s with 900 subscribers, a replica sent 8,650 messages per second, and the subscribers'
lag was 69 ms (p99 100) against the replicas' 61 ms (p99 85). At 500,000 tx/s the writes are 18% of a replica's thread, and the 900 clients together use
0.75 cores, in a flat profile. The rate falls to a quarter while rounds wait to be applied; that was not timed by itself.

## `subscribers.toml`

On a quiet machine, with the release profile, at `215b3b6`: the event's and the recovery's p99 were 76 ms against a healthy 75 ms, and all subscribers were
current after 1.1 s. On the busy machine, whose load generator was late and whose replicas lagged by 2 to 7 s themselves, that took 19, 25, 9 and 35 s in four runs
of successive versions. No row was wrong or missing in any.

## Limits

- History must arrive faster than the order grows. A lane node spares at most 256 MiB/s, and less while its commits are late.
- A subscriber stays on a replica that lags but advances, and does not return to its first replica.
- A reader that needs more than 10 s for what its socket has buffered is disconnected, and resumes on another connection.

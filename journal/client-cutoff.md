# One frame per client and round, and the CPU limit

## Problem

At 1 million tx/s the system took about 18 cores and had a p50 of 67 ms in west, against aims of 10 and 62.
A profile put about 18 µs on each client frame, 11 of them in the kernel, at about 250,000 frames per second.

## Limit

Derived from that profile: 900 clients with one frame each way per 10 ms cost about 3 cores. Copies, TLS,
the ID index, the ledger and the load generator cost about 8, and messages between nodes about 1.7. That is
near 13 cores, so 10 needs cheaper transactions as well as fewer frames. The disk takes 7 MB per round of
8 ms and is about 60% busy. All nine nodes write in the same 2 ms, so a sync takes about 2 ms at the median.

## What was tried

A transaction waits for the end of its round anyway, so a client now sends at the cutoff that the gateway
reports, and rounds last 8 ms instead of 5. `Batch::iter` prefetches, which took the ledger's decoding from
0.57 to 0.36 cores in one profile each. **No gain in total CPU or latency is claimed**: the old and new
versions were not timed alternately, and the totals are within the noise of the old ones.

Each row is one run of 6 to 8 s on a machine that was partly busy, so differences of 2 ms mean little.

| Change | West p50, p99 in ms | Cores | Verdict |
|---|---|---|---|
| The cutoff and 8 ms rounds | 67, 81 | 17.9 | Kept |
| Also large frames at once, busiest sessions first, and a leader's own entries synced at once | 66, 78 | 18.3 | The first two kept; not measured apart |
| The first two with rounds of 7 ms; of 6 ms | 66, 79; 65, 83 | 19.6; 20.6 | More CPU |
| Own entries at once, and a round offset of 4 ms instead of 8 | 65, 79 | 19.2 | Within the noise |
| Gateway passes every 0.3 ms, load threads without a sleep; two runs | 68, 83; 66, 79 | 19.8; 19.9 | Alternated with 97, 130 and 68, 82 for the default. Undecided |
| The same under real-time scheduling, offset 4 ms | 64, 78 against 68, 104 | 19.7 | Shows that waiting for a CPU costs several milliseconds |

jemalloc and whole-program optimization were timed only on a host that took away 7 to 10 cores, with no usable result.

Wrong guess: that the cutoff would remove the wait in the client. Timer granularity and the gateway's 1.4 ms of
answers per round make clients send 3 to 5 ms early, which is about what the fixed delay had cost.

## Open

With real-time scheduling on a busy machine, one run each: a pause in central had a delivery gap of 99 ms and an
event p99 of 132 ms, and one in east 85 and 149 ms. In two runs of `peak-kill.toml` the recovery p99 was 260 and
153 ms, and most lanes had not returned to the restarted node 10 s later. The cause was not established.

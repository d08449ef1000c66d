# 1,000 machines

## Problem

The goal was 1.5 million tx/s for 60 s with 120 replicas within 1 s of the head. **It was missed**: 400,000 was held.
`journal/runs/large-fleet.md` has the figures. The fleet existed for 28 minutes, 11 of them to start it and copy the binary, so every
figure is one run and no code changed between runs. A rehearsal on 39 machines tested the scripts.

## Choices

Only the chosen side was run.

| Choice | Rejected | Reason |
|---|---|---|
| 48 lane nodes of 4 cores, the best of 108 | 96 of 2 cores | Half as many senders of marks, and half as many machines whose stall delays every acknowledgement |
| Replicas of 3 cores, 120 of 132 | 4 cores | Earlier fleets received no more with more cores. Steal time reached 1.1 cores on a replica that needed about 2, so this may have been wrong. |
| `failure_timeout_ms = 60` | 30 | Earlier fleets had about one leader change per second, or more |
| A new cluster for each run | One run with all steps | A complete check existed before the overload, and machines could be ranked again |

## What failed

**Lagging replicas take the ordering down.** At 1.25 million, acknowledgements still had a p99 of 117 ms, but replicas fell behind
and the lane nodes already sent twice what the trees need. At 1.5 million they sent 259 MB/s each instead of 41, relays went nearly
idle, and a replica received 134 MB/s, half of what it had received at 1 million. Bytes across regions rose from 2.2 to 8 times, so
consumers also moved to members in other regions. There were 343 leader changes; 22 resignations logged `slow_commit`. 117 replicas
restored a snapshot. The state outlasted the load by 100 s, and the part with the busiest bank got 39,000 of its 165,000 per second.

The control was the same pool of machines with six replicas and no relays. It acknowledged 1.5 million for 60 s with a worst-region
p99 of 108 ms. The likely mechanism, not isolated: a lane node allows replicas 256 MiB/s of replay, which is about its whole link
here, and does not lower that when its own commits slow down. None of these was built:

- A replay budget that shrinks as the node's commit latency rises.
- No move to another region for a source that is only slow.
- Relays that serve a longer backlog. They cache at most 64 MiB, or 2.8 s of a stripe at the peak, on machines with 4 GiB.

**Single replicas stall at 600,000.** Nine exceeded 1 s of lag, at 5, 6, 38, 42 and 55 to 58 s, with gaps of up to 1.4 s. Some had
little steal time. The cause was not found. A switch to a source that was not used for 30 s is slow on this network, which may
contribute, but the rehearsal had no such delay and also had gaps of 630 ms.

**The report misstates a restored replica.** `bench --traces` reads only the last trace, and counts the time before it as a gap. It
reported "longest gap 32000 ms; slowest replica 0 per second" for a run whose traces have no gap above 1.2 s during the load. The
figures in the docs come from all traces of each replica.

## Wrong guesses

| Guess | Measured |
|---|---|
| The fleet's total bandwidth is far below 120 streams | 63 GB/s against 47. Six machines received about the same alone as with all 132. |
| Ordering limits a fleet of this size | It acknowledged 1.25 million with a p99 of 117 ms in the median second, until the replicas fell behind |
| 600,000 is safe, since 116 replicas held 700,000 and three of the four others were replaced | Over 60 s, nine exceeded 1 s. Steps of 8 s are too short to show rare stalls. |
| Machines can be ranked once | The worst lane node had 0.9 cores of steal time in the first run, and 1.3 after two more rankings |

## Not tried

500,000 per second; replicas that forward without relays; fewer and larger relays; a larger `log_cache_mib`; the default failure timeout.

# The cost of a round

## Problem

At `bdfa868` the nodes of `peak.toml` used 16 cores at 1 million tx/s, 18 at 1.5 million and 2.5 when idle. On 42 separate
machines, a lane node's process used 0.7 cores and its machine 2.3. The goals were 8 cores, 1 core when idle, and 1.3 cores
per lane machine. **All three are missed.** The goal of 64 MiB for an idle aggregator, gateway or relay is met.

| One run each, with the other changes of the same period | Before | After |
|---|---|---|
| `peak.toml` at 1 million tx/s, lane nodes and replicas; quiet machine, `215b3b6` | 16 cores | 13.2 |
| At 500,000 | | 9.2 |
| `idle.toml` | 2.5 cores | 1.46 |
| A lane machine of the fleet at 600,000 tx/s, shortly after `e78262b` | 2.28 cores | 2.00 |
| Resident memory of an idle aggregator, gateway and relay | 241 MiB each | 40, 41 and 47 |

The figures before are from another day. Most of the work ran on a machine with a load average of 25 to 140, where CPU times
varied by more than any single change. Each change was therefore judged by counts, and **none has a CPU figure of its own**.
`cargo run -p lanecast-simulator --example count_round_cost` prints the counts.

## Roofline

**Bytes.** At 1 million tx/s the stream is 270 MB/s. Nodes send it nine times and receive it ten times. Each hop copies a byte twice in
rustls' encryption, twice in the kernel and twice in decryption and framing. The two quiet runs above give 8.0 cores per million tx/s
and 5.2 that do not depend on the rate (extrapolated; the first includes client frames, which grow with the rate). So 8 cores need
cheaper bytes as well as nearly free rounds.

**Packets.** With 18 lane nodes, the least that a node can send per round is 2 frames of appends, 2 of replies, 6 marks, 5 forwards and 5 verdicts,
and a frame per consumer and active client. Its 50 banks alone are about 100 frames per round in both directions, at one each.
Three fleet runs (below) put the network stack at 37 µs per packet, plus about 0.5 cores that follow bytes. With a process of 0.5, 1.3 cores allow
about 8,000 packets per second, or 65 per round. That is out of reach with these clients and rounds of 8 ms.

**Syncs.** One per node and round. There were 1.46 in the simulator, and there are 1.11.

**Wake-ups.** On the shared machine an idle cluster spent about 140 µs per wake-up, and no function had more than 3% of the profile apart
from the scheduler. Cold caches are the likely cause. Steps, not messages, are what costs.

## Changes

Counts are per round, for the whole simulated cluster of 9 lane nodes under load, unless stated.

| Change | Before | After |
|---|---|---|
| `TCP_QUICKACK` off before each read; acknowledgements per 100 writes of 200 or 2,000 bytes on loopback | 100 | 50 |
| The same; pure acknowledgements per second from the lane processes of `idle.toml` | 13,000 | 7,100 |
| A follower's entries wait up to 2 ms for other lanes that are due; writes of marks | 79 | 60 |
| A root aggregator defers marks until just before the next round can complete; its steps | 64 | 32 |
| A gateway defers its sessions for 1 ms instead of sleeping for 0.4 ms; its wake-ups per second in `idle.toml` | 3,800 | 2,600 |
| Unchanged leaderships reach other regions every 300 ms; messages with 18 lane nodes | 25 | 14 |
| Replies to appends share the health report's write; receipts share one timer; marks are not copied per aggregator | Not counted apart | |

The group commit left the simulated latency at 45 / 44 / 63 ms (p99, east / central / west). Its gain depends on the round trips: it
merges leaders of one region always, and leaders of different regions only if their entries arrive within 2 ms.

Lane nodes and replicas still write memory at their start. Without that, the first second of a load had a p99 of 532 to 658 ms instead of
159 (`peak-load.md`).

## What failed, or was not worth it

| Tried | Result | Verdict |
|---|---|---|
| Heartbeats in the write of the appends | Writes between lane nodes fell from 54 to 33, with the replies. Under tenfold overload the throughput fell from about 97% of the capacity to 27 to 84%, with up to 7,361 `unknown` calls. | Removed. A leader could use the appends' connection only while its follower is current; that was not built. |
| One summary per four rounds for lane nodes | Their steps fell from 113 to 91. The send budget takes the age of the last summary for congestion, and with a wider tolerance the p99 after a loss of CPU was 390 to 450 ms instead of 270 to 390. | Removed |
| Placing lanes so that the same three nodes share all of theirs | Writes between lane nodes fell from 33 to 19, but marks rose from 79 to 109: every node then follows two regions, and syncs twice. Measured before the group commit. | Removed |
| No `statvfs` per sync | It is 0.01% of the idle profile, and it makes a node wait on a full disk instead of failing | Kept as it was |
| Polling only changed lanes | The loop over the lanes is about 1% of the idle profile | Not built |
| One frame for all lanes | They already share one write. It would save allocations, not packets. | Not built |
| Messages in memory between the roles of a process | A third of the forwards and summaries stay in a process, and none of them crosses a network. The receiver would still have to be woken. | Not built |

Wrong guesses: that followers' placement was already symmetric; that the first profile was representative, although its build had no
link-time optimization and inflated the ID thread's time 2.6 times; and that a heartbeat behind appends only makes a late leader look late.

## The length of a round

| `round_ms` | Simulated p50 and p99 of all regions, ms | Fleet: packets per second of a lane machine | Its busy cores | Its process |
|---|---|---|---|---|
| 4 | 55.5, 57.8 | | | |
| 6 | 56.7, 59.9 | | | |
| 8 | 57.6, 62.5 | 25,300 | 2.00 | 0.60 |
| 12 | 59.3, 65.7 | 19,700 | 1.74 | 0.52 |
| 16 | 61.7, 69.7 | 17,400 | 1.59 | 0.48 |

The fleet runs are one each, at 600,000 tx/s, while replicas lagged. With 16 ms the west region's p50 was 98 ms, against 88 in other runs
with 8 ms. Halving the round gains under 5 ms and doubles the cost that this entry is about, so the default stays 8 ms. Local runs with 6 ms
were dominated by other work on the machine, and gave no result.

## What remains

- Clients are over half of all packets, at about one frame per bank and round in each direction. Quiet banks mostly get keepalives.
- Verdicts could travel every second round, since no acknowledgement needs them before the summary.
- Encrypting straight from a batch, and decrypting straight into a frame, would save four of the six copies. rustls does not offer it.
- An idle cluster costs in proportion to its ticks, which also set its latency.

## One driver

Five loops and the simulator stepped the roles in six ways, and `run_state_machine` had a start-up of its own, which never reloaded the
cluster file. `RoleCore::run_step` is now the only order of inputs, completions and poll, and the simulator honours its deferrals. The replica
crate depends on the node crate, not the reverse, so that `lanecast_replica::run_state_machine` keeps its path.

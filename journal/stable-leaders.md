# Stable leaders

## Problem

On 36 shared lane machines, leaders changed [670 times in 12 minutes](time-budget.md#the-12-minutes), 329 of them by re-election, with gaps of 3.6 s. The goal is at most 100 changes and no gap above 2 s, while lanes and banks
still leave a machine that is clearly slower than the alternative. [The manual](../docs/failover.md#a-late-leader) has the rules. **The goal is narrowly missed in the harshest model.** The figures here are simulated.

## The model

`StarvedFleet` now has bursts: a machine's process or one of its tunnels stops for 20 to 500 ms (Pareto, shape 1.2), `4 × steal²` times a second. A level of steal time lasts about 40 s, and a host about 3 minutes.
The old rules then made 50 to 60 changes a minute, as on that fleet, but hardly any re-election. Those have their own scenarios. A later fleet had 20 changes a minute and no stall above 150 ms, so the model is harsher than that one.

    cargo run --release -p lanecast-simulator --example measure_jitter -- --duration-s 480 --seed-count 1    # 20 minutes, 6 GB

## Causes and changes

| Cause | Change | Its own effect, simulated |
|---|---|---|
| A node whose input stalls finds everyone silent, and any other such node confirms it | A suspicion counts only if another peer was heard meanwhile | No re-election in `followers_and_observers_whose_input_stalls_depose_no_leader` |
| A follower repeats a wrong vote | After one, it waits for another member for 2 minutes | [Ten cuts of a link](bugs/flapping-link-moves-lanes.md): 2 elections instead of 20 |
| A leader with a late input campaigned against a working successor | It campaigns only once it has committed again, and otherwise votes for that successor | [A slow link](bugs/slow-link-node-is-reelected.md) |
| Two starved followers degraded their leader | Their own lateness is subtracted, and background reports show it to a follower of a single leader | `lane_settles_on_its_only_member_without_a_late_input` |
| `is_fleet_slow` counted degraded nodes, its own output, and switched off all transfers and all moves of banks together | Deleted. A leader compares itself with the fleet's lateness and with one member, and a gateway with its region. | Not measured alone |
| A lane that left for its mean lateness started no hold-off | Every loss of a lane does | Not measured alone |
| Lanes returned after 3 s to machines that were about to starve again | Returns wait longer with the fleet's incidents | 38 changes instead of 67; below |
| Each stall above 120 ms cost a failover and a return | Stalls raise the timeout up to 480 ms, for longer | 27 instead of 38, at a higher p99; below |
| Every gateway's hint followed the ordering latency of the whole cluster | A gateway on a lane node follows only that node | Not measured alone |
| Each changed suspicion was sent to all peers | Only to the suspect's followers | Not measured |

## Options

One seed of 150 s, with the groups of three and the earlier lookahead. Milliseconds. All rows have the same hosts and bursts.

| Rules | Changes | Of them failovers; returns | p50 in east; central | Worst p99 | That of the median second |
|---|--:|---|---|--:|--:|
| Old | 125 | 46; 47 | 93; 84 | 377 | 230 |
| Timeout up to 240, no delay of returns | 67 | 21; 29 | 94; 84 | 440 | 241 |
| That, with 10 s of delay per incident | 38 | 21; 4 | 95; 93 | 403 | 237 |
| That, with a timeout up to 480 (kept, with 15 s) | 27 | 8; 3 | 92; 95 | 454 | 251 |
| That, with a floor of 0.6 of the fleet's lateness instead of a third | 25 | 8; 4 | 96; 95 | 494 | 282 |

**Fewer changes cost latency.** A failover does shorten a stall of several hundred milliseconds, and a lane that stays away adds its way to the median. The timeout rises only to 1.5 times the stalls that a fleet has,
so on the measured machines its limit is not reached.

## Results

With the final placement and lookahead, before the leaders' credit. One seed, so the same hosts:

| Rules | Changes in each minute | Longest gap, ms |
|---|---|--:|
| Old, ended after 5 minutes | 44, 56, 32, 32, 46 | Not measured |
| New | 16, 12, 5, 11, 14, 9, 6, 8 | 460 |

That is 120 changes in 12 minutes instead of 500, by extrapolation. A third followed stalls of over 300 ms, and only 6 of the 80 were returns, so **on such a fleet lanes mostly stay where they went**.
The run had a p50 of 95, 92 and 114 ms, and a p99 of 490.

A quarter of 24 lane nodes stop for up to 40 to 90 ms at a time, for half of the time; which ones changes every 19 s. Simulated with three seeds:

| Rules | The median second's p50 | Its p99 | Changes |
|---|---|---|---|
| Old | 79, 81, 78 | 144, 140, 142 | 30, 25, 23 |
| New | 85, 92, 87 | 140, 132, 124 | 30, 26, 25 |

The goal of 120 ms is missed. Phases settle either at 112 to 130 ms or at 140 to 160; that the latter have a lane with two stuttering members is an inference. Runs on processes had a busy machine and give no figure.

## What failed

- **Subtracting the receivers' lateness from what a node reports.** Two slow senders then looked healthy and their receiver slow. The whole lateness still counts toward the fleet's, and only the node's own verdict subtracts.
- **Degrading a node for its mean lateness.** A constant delay on all links degraded every node. With a relative limit it took 5.5 s to find stops of 5 to 40 ms, which have the mean of harmless stops of 20. Counting the periods with a peak replaced it.
- **Counting a disk's peaks too.** Syncs of 20 ms moved lanes, and the other lanes' p99 rose to 150 ms in that second.
- **Scaling limits by a node's own timeout.** A node with a slow input raises that itself: event p99 402 ms instead of 220.
- **The last three background reports of any peers.** One slow sender's burst degraded two healthy nodes.
- **Comparing a return only with the leader.** The lane went home, and on to the third member 120 ms later.
- **Passing a lane to the least late member if none is healthy.** Two starved members passed it back and forth, since subtraction keeps their means low.
- **Transferring whenever a degraded node limits its input.** A general overload then moved lanes. It applies only to a lane won in the last 2 s.
- **Degrading twice as fast.** `node_with_too_little_cpu` exceeded its bound in 3 seeds of 24 instead of 6, and three other scenarios failed.

## What remains

- One random run in about 5,000 missed the bound of 2 s: a timeout of 800 ms, a successor that lacked 368 entries, and then an election delay that also followed the timeout. That delay is now at most 300 ms, which is 1.75 s in all by calculation.
  No test shows it, and a lagging voter with a small backlog can still be chosen as the successor.
- With the leaders' credit and the input limits, one of 24 trials of [the slow link](bugs/slow-link-node-is-reelected.md) on a busy machine had a gap of 3.5 s: the slow node transferred nothing and resigned. The cause is not known.
- Where a node's two leaders both start to send slowly at once, it takes their lateness for its own, and lanes wander for seconds. That takes groups of three, five members, or two slow links that happen to lead both of its other lanes.
  A time stamp beside each heartbeat would tell a sender's queue from the receiver's. `member_whose_two_leaders_send_slowly_at_once_is_not_degraded` is an expected failure.
- With three starved members of five, the lanes settle within 2 s, but the p99 stayed at seconds for a run of 10 s. The cause was not established.
- In one later run of 18 stuttering nodes on processes, 17 of 24 changes took a lane from one of them, and 6 were returns. Halving them would take leaving lanes on such nodes, as 0.4.0 did.
- Nothing limits the lanes that a node inherits. A dedicated gateway still judges itself by the ordering latency.

# Commit times from clocks that agree now

[A later design](suspended-leader.md) replaces the two rules for a stop of both clocks, and [witnesses](clock-witnesses.md) end the outages under Cost.

## Problem

A leader took the median of the lane nodes' clocks from one-way reports. With two clocks or one, it chose from history: the last median, each clock's error
at that median, a midpoint, gaps in the monotonic clock and their causes, and the aggregators' clocks. Each fix added a rule. Four cases still gave wrong times and
three stopped the order, because two different faults can look identical to the leader. The proofs that no fix exists all assumed that the leader must continue.

## Mechanism

- A health report carries its sender's two clocks and echoes the receiver's last pair. The echo bounds the age of the reading, so a queued report cannot pass as new.
- Age is the greater advance of the two local clocks, and a sample expires at 2 s. A pause, a suspension and a step all expire the samples, and need not be told apart.
- The clocks agree if most of them, and at least two, are within 2 s of the median. Otherwise the leader refuses new IDs, closes rounds with skips, and after 0.5 s transfers its lanes.
- Agreement is decided at each tick and before each admission. A batch that is open when it ends gets the last agreed time, which is after its submissions.
- A `Forward` carries the gateway's wall clock. A jump of its lead by over 2 s discards the samples; this reveals a machine whose two clocks both stopped.

## Options

Only the chosen ones were built.

| Question | Rejected | Chosen |
|---|---|---|
| A leader whose own clock is outvoted | Refuse and transfer: a failover for each wrong clock, elections that must avoid the node, and an outage for a lane with one member | Use the majority's time, and report `wrong_clock` |
| Transport | Probes to all peers: three times the background messages. Probes to a few: peer selection, and no majority after a region is lost | Health reports, so a healthy cluster sends no new message (`healthy_cluster_sends_no_wall_clock_probe`). They wait behind appends, so a peer without a sample for 1 s is probed on the control channel. |
| Expiry | 1 s: a background report echoes a stamp that is up to 250 ms old, and is itself kept for 250 ms, which leaves little for the round trip | 2 s, the same constant as the tolerance |
| Time to write | The latest agreeing clock: any node that is 1.9 s ahead would move all times | The upper median, or the local clock if it agrees and is later |
| Which sample of a peer counts | The newest: after a short pause it is a queued one, and early by the pause. Clamping the previous estimate into the new bounds: drift would accumulate up to the round trip | The latest time among the unexpired ones, since each is a lower bound |
| A majority of the first replies | After a step of a whole region's clocks, those are all from that region | The last report of a live peer counts against a median, and never for it |
| A `Forward` whose clock leads | Hold each until a new probe returns: a queue, and a round trip per request for as long as that gateway's clock is wrong | Discard the samples once per jump |
| The only member of all lanes uses its own clock while the other lane nodes are silent | That is the guess that gave two of the wrong answers | It waits |
| Status | A new field would change the bytes of a client message | Two more degradation causes |

## Cost

Simulated, with three regions and round trips of 30 to 80 ms:

| Fault | Longest delivery |
|---|--:|
| One lane node's wall clock steps by 10 years, or back | 208 ms; the node refuses for one round trip |
| The leader hears only a follower whose clock is wrong, and transfers its lane to it | 698 ms |
| Two lane nodes run, and differ by over 2 s | No writes until a correction or a third node. Before, the order continued on a guess. |
| A lane's only member hears no other lane node | No writes after 2 s. In a cluster of two lane nodes, this follows the crash of the one without lanes, so the random runs no longer expect P4 there. |
| Every round trip between lane nodes exceeds 1.75 s (derived) | No writes |

The scenarios on failovers, starts and monotonic clocks pass with unchanged limits. A health report grows by about 20 bytes and a `Forward` by 6 (derived).
Aggregators no longer read the wall clock. A node trims nothing before its first agreed time.

`wall_clock.rs` and `gap_detector.rs` had 553 lines without tests; `wall_clock.rs` now has about 240.

## Checks

The oracle now compares each commit time with virtual time, and random runs step wall clocks, also within a pause or a suspension.
`faults/clocks.rs` does that to real processes with libfaketime. It found that a second step restarted the 0.5 s before a fault is reported, so
`status` showed a wrong clock as healthy. The transfer, the time of an open batch, the gateway's clock and the reports that count against a median each have a
scenario that fails without them.

One of 2,500 seeds found a gap. Both clocks of a leader stopped for 4 s, together with its gateway. The peer's queued reports showed the true time, but echoed a stamp
from before an earlier step, so they were ignored and an old sample stayed. A report now discards the samples that it refutes, whatever it echoes
(`report_without_a_sample_reveals_a_stop_of_both_clocks`). Discarding those of all peers was rejected: one clock that runs ten times too fast would stop every leader.
Random runs no longer stop both clocks, because together with a cut that is the case below.

## What remains

Most clocks being equally wrong, and the clock of a cluster's only lane node, cannot be checked. If both clocks of a leader stop, its samples look new for up to
2 s afterwards. The gateway's clock or the peers' next reports end that, but a gateway on the same machine has stopped too. Closing this needs a round trip after each admission.

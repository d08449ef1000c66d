# Nodes without lanes as witnesses of the time

## Problem

[Agreement](clock-agreement.md) and [confirmation](client-clock.md) counted only lane nodes' clocks. With three lane nodes, one wrong clock and one crash stopped all writes, and P4 had been
narrowed for that. With two of them on one host, [the third one's crash](bugs/absent-lane-node-stops-http.md) stopped the clients that send no clock.

## Mechanism

- The lane nodes' clocks decide as before while they *suffice*: they have a majority with samples of the last second alone, and one of those is from another machine.
- Otherwise the node probes up to three aggregators, gateways and replicas per region. Each host has one vote, and a silent witness counts against. If that vote fails, the lane nodes' time
  stays in use, and no witness confirms it.
- The driver answers the probes, so no role's logic changes. They need cluster version 4.

## Options

Only the chosen ones were built.

| Question | Rejected | Chosen |
|---|---|---|
| When witnesses count | Always: a healthy cluster would send more messages, and three wrong replicas would outvote the lane nodes | Only while the lane nodes do not suffice |
| When they are asked | Once the crashed node's sample has expired: writes stop for a handshake and a round trip | Once it is 1 s old, or the node is suspected. By the age alone, clients without a clock waited 1.1 s, and 3 of 50 runs on an overloaded machine exceeded 2 s |
| A witness that has not answered | Ignored: after a step of a region's clocks, the leader and its nearest witnesses outvote the lane nodes of the other regions | It counts against every time |
| Votes | One per process: a machine with two lane nodes and a replica outvotes two correct machines | One per host |
| What a witness may do | Only choose between lane nodes' clocks: a sole member whose clock is 1.9 s behind would write early times, and one whose clock is wrong would still stop | Its clock can be the median |
| The only other host is silent | Accept a node of the same host: see below | Wait, and report it |

A wrong guess: the rule that discards samples after a short stop looked independent of this change. With a region's clocks an hour ahead, each reply from that region discarded the
correct samples, and clients without a clock got nothing. The rule now applies only while the local clock agrees with the time.

Another: witnesses first also replaced lane nodes that were only slow. With 2 s on every link between lane nodes, each then counted as a possible successor, and the lanes changed leaders without
completing a round (`lanes_elect_leaders_over_links_that_are_slower_than_the_election_delay`). A node that hears lane nodes, and gets no timely answer from any, asks no witness.

## Cost

A healthy cluster sends no probe. Each lane node dials its witnesses once at its start, when it has no sample. The longest delivery after a crash, simulated with round trips of 30 to 80 ms and clients that send no clock:

| Fault | Before | Now |
|---|---|--:|
| One wrong clock and one crash, in all 12 combinations | No end | 315 ms |
| Two lane nodes share a host, and the third crashes | No end | 244 ms |

While witnesses decide, one whose clock is up to 2 s ahead can move times by as much if it is the median, as a lane node can.

## Checks

Each scenario of `commit_times` runs without witnesses, with unchanged assertions, and with them, where each wait must become delivery with correct times.
Random runs again expect P4 in clusters of two lane nodes.

## What remains

If all running nodes share a host and a lane node of another one is down, clients without a clock wait. That machine's clocks and messages are the same after a suspension of any length as
after none, so a time that it confirmed alone could be early without limit. Native clients continue, because they bring a clock. Likewise, two machines whose clocks differ need a third.

## Leads

A model found these by reading, and reproduced none.

- Witnesses need cluster version 4, and the readiness check does not. Before `upgrade finalize`, two lane nodes on one host are not ready while the third restarts.
- A restart forgets which lane nodes have answered. If the only remote ones hold no lanes, processes on one suspended machine could then confirm an early time.

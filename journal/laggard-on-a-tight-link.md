# A replica on a link that barely exceeds the stream

**Open.** It rejoins, but in the simulator it does not stay at the head. [A patch](patches/laggard-on-a-tight-link.patch) fixes most of that, and still lacks a full run of the scenarios and seeds.

## Does a replica rejoin?

The question was one of 10 minutes and 100 million accounts. These runs are smaller, and each was made once. The logs were trimmed beyond the replica, which needed exactly one snapshot.

| Run | State | Stream | Absence | Link | Time to the head | Lag afterwards |
|---|---|---|---|---|---|---|
| Real processes on four cores, `tc`, no link delays, an even load | 10 million accounts, or 16 s of the stream | 10 MB/s | 100 s | 1.2 | 99 s | At most 20 ms for 30 s |
| Simulator, `"discard"`, three regions, random arrivals | 4 s of the stream, as 100 million accounts are at the peak | 1 MB/s | 21 s | 1.15 | 32 s | Up to 1.5 s |
| The same, and with `"archive"` | The same | The same | 21 and 23 s | 1.3 | 21 and 26 s | |

No payment failed in the first run. With a trimmed log, a longer absence changes nothing but the results to copy. The simulated runs are in `laggards.rs`.

## Cause of the lag

The merge needs all lanes, but the lanes' connections share the link equally. A lane that has a source to itself thus reaches the head while the others are 2 s behind. It then starts trials,
of its preferred source or for overdue entries. Each trial receives up to 400 ms of that lane twice, which takes the spare 15% for a second. A backlog then moves the lane away again.

## Options

Simulated. A cell has the range of the lag's p99 in ms, over 8 seeds, or 6 for the tree. *Members*: one replica that was 1 s behind, 20 s later. *Fleet*: 40 forwarders without a fault. *Tree*: one of six forwarding replicas.

| Change | Members, link of 1.15 | Fleet, 1.75 | Tree, 1.2 |
|---|---|---|---|
| None | 2,525 to 8,145, with 8 to 21% duplicates | 101 to 411 | 571 to 1,354 |
| No trials while most lanes lag and bytes arrive as fast as before | 283 to 2,379 | | |
| That, and none while any lane has a backlog | 45 to 1,044 | | |
| None while any lane has a backlog or most lanes lag | 54 to 402 | | |
| None while any lane has a backlog, or most lag and the timeout has doubled twice | | 117 to 822 | |
| That, and the timeout decays slowly while most lanes lag | 53 to 596 | 125 to 854 | |
| **That, only for lanes that read from members**, and no return to a preferred one while most lanes lag | 53 to 454 | 102 to 264 | 55 to 1,838 |

- **Wrong guess:** that the rule suits forwarders too. Their egress is as often the limit as the consumer's link, so there the moves help.
- The fourth row was not pursued: with one member per region, a slow member also makes most lanes lag.
- The last row passed the simulator's scenarios, except an archive scenario that failed without it too. It failed four of the replica's: a distant source alone makes lanes lag by three entries, so they never returned.
- The patch therefore blocks a return only beside a backlog, or at a lag above eight entries. With it those four pass, and a replica on a link of 1.15 reaches the head in 30 and 45 s, and stays within a second.
  It also adapts `unreliable_networks_and_a_replay_give_the_same_chain`, which fails whenever a seed loses its last summary; that part has not been run.
- The real processes rejoined in 100 s with the last row's change, and in 99 s without it.

A forwarder on such a link stays up to 2 s behind with every option. That may be why a few apply-only replicas lagged in [the run at full size](full-size-run.md); it was not reproduced.

# The client's clock confirms a leader's time

## Problem

A suspended virtual machine stops both clocks, so its leader's samples of the other clocks look new afterwards. [The previous design](suspended-leader.md) guessed
whether that could matter: it held a request only if the gateway was in the leader's process and the followers could not elect. Both guesses use knowledge from before the
stop, and each had a counterexample with commit times that were early by the length of the stop.

No reading from before a submission can show that no stop preceded it. Some other machine's clock must be read after the submission.

## Mechanism

- A `CheckedSubmit` carries the client's wall clock, read when the frame is written. The gateway keeps it if it is within 0.5 s of its own.
- A `Forward` carries the latest such reading. The leader admits at once if that is at most 1 s ahead of its time. The reading is never used as a time.
- Any other request is held until a lane node on another host has answered a later probe with a clock that agrees. Nothing else exempts a request, except that the cluster has one lane node.
- The gateway gathers transactions with and without a reading in separate requests, and its tolerance is half of the leader's. A client's clock therefore delays only that client.
- An `http` node sends no clock: it can share the leader's machine while its callers do not.

## Options

| Option | Why not |
|---|---|
| Always hold | It doubles the healthy latency with one lane node per region (57 to 113 ms). |
| The follower that makes the majority checks the entry's time | It cannot tell a stale time from a delayed entry, and the leader cannot tell whether its stop came before or after the entry. The entry cannot be voided either: a follower that is now down may have accepted it, and with the leader's mark that is a commit. Not built. |
| Followers fence a term after a long silence | The old leader has the longest log, wins the next election and commits its entries. Dropping them has the ambiguity above. Not built. |
| A later entry gives the time of an earlier one | Every result would wait for the round trip instead. Not built. |
| The gateway's clock, if its host differs | It leaves the round trip for every cluster whose gateways run in the lane nodes, and two names of one machine would give a wrong time. Here a host name only ever excludes a peer. |
| One `Forward` for all clients | One client with a wrong clock would add the round trip for all. |

## Cost

The worst region's median acknowledgement latency, simulated: three lane nodes, round trips of 30, 50 and 80 ms, 2,000 tx/s (`clients_clock_saves_the_round_trip_of_the_confirmation`).

| Down | Previous design | With the client's clock | Without |
|---|--:|--:|--:|
| None | 57 ms | 57 ms | 113 ms |
| East | 113 ms | 94 ms | 143 ms |
| Central | 175 ms | 149 ms | 236 ms |
| West | 94 ms | 95 ms | 126 ms |

The last column applies to the HTTP API, to clients of earlier releases, and to clocks that are over 0.5 s wrong or frames that are as late. With a second lane node in the region, its round trip is the cost.
A frame grows by 7 bytes. Availability is unchanged, except that a held request needs a lane node on another host.

Deleted: the rule that discarded all samples at a leading reading, with its two fields, and the test for a possible successor. The crate `lane` loses 25 lines, and the gateway and the client gain 60.

## What remains

A client whose clock is as wrong as its gateway's and a suspended leader's confirms the wrong time. That needs all three on one machine, or several faults, and the time is then right on that client's clock.
A stop of under 2 s can make a time early by as much ([1.8 s was measured](test-review-0.4.0-safety.md)), which is within the clocks' tolerance.

Random runs now stop both clocks whatever other fault is present, and half of the clients may send no clock.

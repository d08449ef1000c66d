# Checksums from the lanes in every summary

## Problem

A receiver took the first copy of a summary that started at its own end. A root with damaged memory could thus state a wrong count, and gateways
acknowledged wrong positions ([the bug](bugs/wrong-first-summary.md)). The lanes cannot confirm new positions, because they learn them from the same summaries.

## Options

| Option | Numbers | Verdict |
|---|---|---|
| Wait for a second root | Median acknowledgement of 80 to 87 ms against limits of 40 to 60; no order while one aggregator is reachable | Failed earlier |
| A checksum per slot, chained to the lane's previous batch, plus each lane's closed round and its first header beyond the summary | About 12 bytes per slot and per lane, and a header for each lane that is ahead: a summary of 1,250 bytes would more than double (arithmetic) | Not built |
| Two copies of the state in each root, compared before sending | Twice the root's work (estimate) | Not built: it trusts one process, and a fault of the merge's code affects both copies |
| The lanes' cumulative transaction counts, whose sum is the position | Would prove each position without a base | Not built: counts reveal no misplaced slot or wrong entry, and it was not established that the sum holds after every kind of restore |
| **One sum of the members' checksums** | 19 bytes per summary | Chosen |

## Design

The checksum of some rounds is a sum modulo 2^64. It has one hash per batch (lane, term, index, round and count), and one constant per lane and closed round.
A member adds the terms when it appends an entry, and a mark states the sum of its rounds. A root adds the sums of all lanes, and subtracts the terms of the rounds
that are not complete yet. A receiver computes the sum from the slots, checks their order by the merge rule, and recomputes their positions.

| Damage | What reveals it |
|---|---|
| A wrong, missing or added slot, or one in another round | Its hash is missing from the sum, or is in excess |
| Slots in the wrong order, or a wrong position | The merge rule |
| A round that some lane has not closed | That lane's constant is missing |
| A wrong first position | The receiver's own end. Without one, the summary must start at the low watermark, which is under the second checksum. |
| A wrong end, low watermark or frontier | A second checksum, which each hop takes over while the previous one still covers the value |
| A commit that no majority has marked | The root keeps a checksum of each lane's term, marks and voters, and verifies it before each use |

The last two rows are weaker than the others: they detect a value that changes in memory, but not a root that computes a wrong value from intact inputs. For a receiver to
verify a commit, it would need the marks of each lane's majority: about 128 marks per summary, and the voters of each lane.

`HeaderQueue` holds headers and their running sums in all three places: a member's log, a root's learner and an aggregator's log. A range's checksum is derived from the two
headers *outside* the range. The first design on paper used only the sum after the last header inside it. That misses a header which is lost at the end of the range, or whose round has moved across it.

An aggregator verifies each summary before it sends it. After a mismatch it discards its state and asks the members for their headers, as after a restart. Otherwise one flipped bit
would disable it for good, since every later sum includes the error. Checkpoints are unchanged: a member recomputes the sums from their headers.

## Deleted

- The wait for a second source, with its table of unconfirmed summaries, its 300 ms timeout and the low watermark in link probes.
- The transaction count of a mark, and the member's running counts behind it. They revealed a missing header, but no changed one.

The rule that rebuilds a receiver's order when most roots contradict it remains, because the receiver's own end can be damaged too. `0568e558` has 766 lines added and 273 deleted below `src/`, with the unit tests.

## Cost

`count_round_cost` with `--release`: 64 lanes, 9 lane nodes, 30,000 tx/s. Sizes and latencies are simulated. CPU times are of a replay on one thread, without encoding or sockets,
in three runs that ran both builds side by side on a busy AMD EPYC.

| | Before | After |
|---|---|---|
| A summary of 62 slots | 1,250 bytes | 1,269 |
| Marks that a root receives per round | 11,606 bytes | 15,050 |
| A root's CPU per round | 46, 52, 64 µs | 94, 124, 115 |
| A receiver's CPU per round, for two copies | 2.8, 3.3, 3.6 µs | 6.2, 7.9, 8.0 |
| Acknowledgement, p50 and p99 | 57.5, 61.8 ms | The same |
| Messages, writes and steps per round | | The same |

A root thus uses about 0.007 cores more. The guess that hashing would be negligible beside the merge was wrong: it doubles the root's own work, probably because each of the 192 reports
per round is hashed twice, and so is its lane's state. A header takes 16 bytes more in a member's memory.

Availability improves: a restarted gateway, lane node or leaf takes the first summary of one aggregator, where it waited for a second one or for 300 ms.

## Tests

`view_accepts_no_wrong_count_in_a_summary_that_starts_at_its_end` passes. The tests in `protocol/src/header_queue.rs` and `merge/src/root.rs` damage the state itself. The scenarios
`damaged_root_or_leaf_changes_no_position` and `only_root_rebuilds_its_damaged_state_and_continues`, and the random fault `damage_aggregator`, damage marks after the driver's check, and summaries.
The planted bug that acknowledges an incomplete round now has to remove the aggregator's own check too.

## Limits

- The checksums have no key. They detect damage, not a node that lies.
- A member is trusted for its own mark, commit and order point. A receiver is trusted for the slots that it has accepted.

# A commit time for each position

The choice between clocks that this entry describes has been [replaced](clock-agreement.md).

## Problem

A statement for March, and the refusal of a mistyped business date, need a time that every replica agrees on. Rounds give none: the round
clock stops during an outage and jumps forward to follow its peers. The time must never decrease, so a single value that is years ahead
would freeze it for years. Idle skips are equal to each other, which is why a run of them takes constant space, so they cannot carry a time.

## Where the wrong clock is filtered

Only the last option was built. The others were rejected on paper.

| Option | Why not |
|---|---|
| The merge takes the median of a round's stamps | A quiet round has one batch, and a cluster of one lane always has one |
| The merge takes the median of each lane's last offset, written every 200 rounds | Fails with one lane. Every cursor, snapshot and archive segment would hold 64 offsets. |
| Limit how fast the time may advance per round | After an outage it must jump, and a replica cannot tell an outage from a wrong clock |
| **The leader stamps the median of the lane nodes' clocks** | |

With two readings that differ there is no median. The leader takes the one nearer to its last estimate, and without one the earlier, which
cannot freeze the time. With one reading it stamps nothing, unless it is the only lane node. Readings expire after 2 s, so a step of the
monotonic clock cannot be extrapolated into one.

The readings first had a probe and a reply of their own, sent to 8 peers. That needed peer selection, a retry interval and new links. It also
shifted the simulator's random stream, and `short_pauses_on_all_nodes_soon_cause_no_elections` saw one election. Health reports already go
from every lane node to every other, at least every 250 ms, so they now carry the reading, and no message was added.

Wrong guess: half of the round trip would correct for a report's delay. Under load, an audit on one machine found 0.6 to 2% of the commit times
before their first submission, by up to 0.53 s. A leader now uses its own clock if that is up to 2 s ahead of the median. The price is that
one clock can move the time ahead by that much.

## Where the running maximum is kept

The first plan put it into `StreamCursor`, and so into the cursor file, the snapshot manifest and the archive's segments. A lookup would
still have needed an index from position to time, which is never trimmed and is copied after a snapshot restore. The result log is exactly
that. Times are now records in it, two per change, and each block repeats the current time, so one block answers a lookup. Readers of
history already read their results there. The log grows by at most 20 bytes per round that has a batch, which is 2.5 KB/s (derived).

Gateways answered lookups of recent positions from their own window of results. It has no times, so they now always ask a replica.

## Formats

An entry's `voters` was an `Option`, whose tags are 0 and 1. It became an enum with two more variants that hold the time, and the packed
block's `has_batch` likewise. Old bytes decode unchanged and keep their chain hashes, so there is no second decoder. A batch entry grows by 6 bytes.

## What remains wrong

If most lane nodes are ahead, the time follows them and then stands still. No rule can lower it again without breaking "never decreases".

`cargo test -p lanecast-simulator --test scenarios commit_times` sets a leader's clock 10 years ahead and behind: with one lane, with one
member per lane, with one of three nodes paused, and across a restart of all nodes.

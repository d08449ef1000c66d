# Resuming after a restore

## Problem

A restore assigns positions anew. With commit `bdfa868`: order five postings, back up, order five more, restore, and order ten.
`export --from 10` then printed the last five and exited with 0. Its reader had missed five real postings, and kept five that no
longer existed. A forced recovery can do the same to a subscriber that had read from a lost replica.

## Options

| Option | Verdict |
|---|---|
| The subscriber stores a chain hash with its position | It detects any fork, but a program that stores only a position stays unsafe. A bank sees a subset of the order, and the replica would need a hash for every old position. |
| Leave a gap in the positions after a restore | A bare position would then be unambiguous. But the lost end of the order is unknown, and positions are dense in every format and check. |
| The position has an epoch, and the cluster file lists where each epoch starts | Chosen. It is the rule of PostgreSQL's timelines and Kafka's leader epochs. |

A missing epoch counts as the oldest one. The price is a false alarm for a program that has dealt with a restore and stores no
epoch; the error tells it which one to pass. The other default, the current epoch, would keep the silent loss.

A replica serves a tail only in the current epoch, and answers an earlier one with the lowest position of all later restores. The
client compares, and repeats its request if nothing that it read was lost. So no frame carries an epoch, and the code that streams
is unchanged. It costs one more connection per subscriber and restore.

## What was easy to miss

- Just after a restore, the stored position is at or above the end of the order. `export`, `tail --no-follow` and Python's
  `subscribe(start, head)` then had an empty or reversed range, and never asked a replica. Each now reads one frame in any case.
- A tail may wait above a replica's position. After a forced recovery that replica keeps running, so a new epoch ends its tails.
- A forced recovery must not continue a lane before every replica has the epoch. The command therefore writes the revision first,
  and waits for all nodes. The epoch starts at the highest position that a remaining node knows, which the recovery has verified.
- An epoch that the cluster file does not list is refused. It may belong to a restore whose file was lost.

## Not covered

A position that was acknowledged to a submitter, and the `min_position` of a query, carry no epoch. A `Reader` that outlives a
restore fails its queries at the deadline until the order has passed its last answer.

# A lane with too few voters reports no mark

## Problem

After a cold restore or `lane recover`, a lane has one voter. It admitted nothing, but its marks completed rounds, so the other lanes acknowledged positions that
[depended on one disk](test-review-0.4.0-restore.md#open-a-sole-voter-closes-rounds). After the loss of that disk, only the backup or the archive could continue, without those transactions.

## Options

| Option | Verdict |
|---|---|
| The leader closes no round until it has enough voters | Rejected by reading. The restored log already closes rounds with entries that only this disk has, and the first commit would publish them. The leader would also need entries that repeat a round, to promote a learner. |
| Every lane refuses transactions while any lane lacks voters | Needs a new message, and leaves a race with it. |
| Aggregators ignore marks with too few voters | A mark also states a commit, which may be from before the addition of a voter. |
| **A member reports no mark without `has_enough_voters`** | Chosen: one condition in `build_mark_report`. |

Marks are the only way in which a lane's rounds reach the order. Consensus does not use them, so the learners catch up and their additions commit as before.
`has_enough_voters` requires a committed addition, so the log before it is then on a majority of the members.

## Cost

After `lane recover`, the whole order now waits until a second member of each recovered lane has caught up, or a fourth of five. Before, only that lane did. A restored cluster waits for its slowest lane in the same way.
A cluster with all of its voters is not affected. The change adds one condition, and deletes nothing.

`restored_cluster_acknowledges_nothing_while_a_lane_has_one_voter` was the expected failure. It now also starts a second member, and requires progress.

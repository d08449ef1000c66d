# Returning with an empty, old or damaged disk

## Problem

A member that has forgotten a vote or a synced entry can help elect a leader that lacks acknowledged
transactions. The options were compared by reasoning; the model and the simulator check the result.

## Replacing a voter

Swapping the old incarnation for the new one in a single entry is unsafe: {A, new C} and {B, old C} are
disjoint majorities, and old C's marks may still be in flight. Joint consensus needs two sets in every
quorum rule, including the aggregators'. Two single-voter changes need neither. Removing first was
chosen, because with the old incarnation dead, adding first needs three of four and gains nothing.

Each mark carries the voters in force at its index, so aggregators need no membership state.

## Recognizing an old disk

Comparing every lane's marks and votes with the disk needs state per lane and per term at each witness.
One number per node is enough: the count of synced log records, sent with every consensus message and
mark. It costs no extra write, since recovery counts the records that it replays. It also catches what
the log cannot see by itself, such as a zeroed tail that looks like a torn write.

## Copies

The first idea was to give every copied directory a new incarnation. Then moving a stopped cluster to
another file system would have destroyed all its voters at once. The second was to count a copy's votes
only in unanimous elections, but a copy that forgot a promise must not confirm entries either.

A copy now waits for all its peers. At first it took their highest term and log end as its own lower
bounds; the model found two forks in that, and [model.md](model.md) has the rule that replaced it.
A directory that has never been used is treated the same way, because copying the output of `init`
to a machine a second time is the likeliest operator mistake. The cost is that all members must be
present at the very first start.

## Damage

Repairing single records from peers would keep the rest of the log, but needs a second replication
protocol, and votes and terms cannot be repaired from anyone. A damaged node sets its files aside and
rejoins as a new incarnation. The cost is a full copy of its lanes.

## A full disk

Treating `ENOSPC` as a failed write stops the process, and its gateway with it, so on a shared disk
nobody would be left to say why. The log instead checks the free space before each group commit and
waits above a reserve. To the lanes that is a stalled disk, which they already handle.

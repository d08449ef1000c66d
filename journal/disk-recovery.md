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

The leader takes a follower's incarnation from its last reply. In one simulator seed of 100,000, a node lost
its disk twice within 250 ms, and a delayed reply of the dead incarnation arrived after the live one had become
a voter. The leader removed the live one to promote the dead one, and a single crash then stopped the lane.
Ignoring superseded incarnations would shut out one that really returns. Instead, a learner is promoted only
once it has synced an entry that was appended after it began to reply.

## Recognizing an old disk

Comparing every lane's marks and votes with the disk needs state per lane and per term at each witness.
One number per node is enough: the count of synced log records, sent with every consensus message and
mark. It costs no extra write, since recovery counts the records that it replays. It also catches what
the log cannot see by itself, such as a zeroed tail that looks like a torn write.

## Copies

The rule of this section lost entries, and [restores.md](restores.md) replaces it.

The first idea was to give every copied directory a new incarnation. Then moving a stopped cluster to
another file system would have destroyed all its voters at once. The second was to count a copy's votes
only in unanimous elections, but a copy that forgot a promise must not confirm entries either.

A copy now waits for all its peers. At first it took their highest term and log end as its own lower
bounds; the model found two forks in that, and [model.md](model.md) has the rule that replaced it.
A directory that has never been used is treated the same way, because copying the output of `init`
to a machine a second time is the likeliest operator mistake. The cost is that all members must be
present at the very first start.

At first every peer had to answer *as a voter*, since a wiped peer's term bounds nothing. One simulator seed
in 160,000 showed the cost: two of five members were restored from copies made while they were learners,
and each waited for the other to become a voter.

| Option | Result |
|---|---|
| Accept any answer | With three members, a copy, a wiped peer and a peer that missed the first election would start a second history. Rejected by reasoning. |
| Give a copy that is not a voter a new incarnation | Incarnations are per node, so a learner in one lane would lose its votes in all others. Rejected by reasoning. |
| Excuse a non-voter once a majority of the members have answered as checked voters, after term 0 | Chosen. Every won election involved one of that majority. The rule is unchanged for three members. |

The rule is `CopyCheck`, which the model now runs instead of its own version. The exhaustive configurations
with an old copy kept their state counts, and `five_random_old_disk` gained a wipe of a second node.

## A round that no clock has reached

Five more of those 160,000 seeds had healthy leaders that appended nothing. A node's round clock had jumped
forward, it had closed a round far ahead, and it had crashed before any aggregator learned its time. Its
successor inherited the round and waited for its own clock to get there, which stopped the lane's admission
and its promotions. Only a restart took the clock from the log. One jump came without any clock fault: replies
to an earlier process's clock requests were taken for round trips of 52 s.

Such replies are now ignored, and a new leader moves its clock to the round that it inherits. The second change
alone cured all five seeds. Letting every follower follow its log was
rejected: leaders close rounds ahead of their clocks, so nodes would push each other forward without end.

## Damage

Repairing single records from peers would keep the rest of the log, but needs a second replication
protocol, and votes and terms cannot be repaired from anyone. A damaged node sets its files aside and
rejoins as a new incarnation. The cost is a full copy of its lanes.

## A full disk

Treating `ENOSPC` as a failed write stops the process, and its gateway with it, so on a shared disk
nobody would be left to say why. The log instead checks the free space before each group commit and
waits above a reserve. To the lanes that is a stalled disk, which they already handle.

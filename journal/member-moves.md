# Moving members, and recovering a lost majority

## Problem

The member set was part of the layout hash, and six things assumed it: the first voters, message routing, the lanes that
recovery expects, the copy check, the ID quorum and the successor. Cluster files reach nodes at different times, and a node
can restart with an old one. The options below were compared by reasoning; only the chosen ones were built.

## Where the target lives

| Option | Verdict |
|---|---|
| A generation number and the target in the log | A stale leader could not undo a move, but entries and checkpoints change, and the leader would need nodes that its file lacks. |
| One move at a time, enforced by the command | A move to a node that then dies could never be cancelled. |
| **The file is the target; the leader takes one step towards its own** | Any number of moves may race. Stale files can move a lane back, which is safe. |

A returning incarnation is removed first and then added. A move adds first: the old member is usually alive, and two voters
would tolerate no fault. The new node is added only once it has all IDs, so four voters last for two commits. The price is
that a lane whose old member is dead tolerates no fault during the copy.

## Identity per lane

The first plan kept the node's incarnation in a lane that it joins. A copy from before the join, started with the file of
that time, passes its check without knowing the lane. With the new file it would then be a voter with an empty log. A check at
each join would wait for a dead old member, so each join draws a nonce instead.

## The copy check

Asking the members of the newest file deadlocks when the copy is the new member: the check waits for the move and the move
for the check. Asking those of an old file may reach only replaced nodes. The check now accepts any set of nodes that is closed
under the voters that they name. With that condition removed, the model's `old_disk_in_move` finds no violation, so only unit
tests guard it.

Writing the argument down exposed an older fork. Between a removal and an addition there are two voters, A and B. A and the new
voter commit the addition and a batch without B. A is then restored from a copy, and A and B are "unanimous". Only a reachable
witness prevented the loss. Two voters no longer count as unanimous; `copy_and_one_other_voter_are_not_unanimous` fails without that.

## Leaving

Deleting the lane from a node needs a removal in the log, the manifest and the ID index, and with `history = "keep"` a move
back would lose history. A retired member stays as a follower that nobody feeds. Two things then blocked the shared log for ever:
its last batches never get positions, so no checkpoint was stored, and its uncommitted tail pinned a segment. Checkpoints no
longer wait for it, and it discards the tail once the rest is trimmed.

The scenarios found one bug: a new node joined under incarnation 0 and replayed its log under its real one. A lane moved to three
new nodes had no voter after a restart.

Random runs with extra moves first reported an entry committed on one disk, in 6 of 3,000 seeds. The oracle was wrong: it learned of
a new voter only from a written entry, and a leader defers its own write. After that, 6,000 such seeds passed.

## Moves together with lost disks

About one seed in 3,000 then failed a liveness check. None broke a safety promise.

| Seeds | Cause | Fix |
|---|---|---|
| 2295, 2561, 19701 | Of four voters, one lost its disk. The old member had the longest log, with its own removal, so it could not campaign. It also refused the pre-votes of the other two, which needed three of four. | A member that is not a voter by its own log grants a pre-vote to a prefix of that log. Its vote carries the oldest missing entries, so that any tail arrives in a few elections. |
| 7287 | Two of five members were copies from before a move. Each named a replaced voter, so neither found a closed set. | With a checked majority, only the checked voters' logs must be closed. |
| 10308 | The simulator: a wiped node stopped counting as a fault while the file omitted it and its addition was uncommitted. The addition committed, and a second wipe left one voter of three. | Pending changes count too. |
| 14888 | The simulator: a wiped node that was not a founder has no member before its first poll, so the cluster seemed converged and got its next fault. | Convergence requires a member on each running node that the file lists. |

The fix of 7287 passed 100,000 seeds and was still unsafe. A review found a run with five members in which a removed voter, unaware
of its removal, completed the checked majority. The checked voters must now be a majority in each of their own logs. The same
review found that two copies from before a move, with no witness reachable, pass the check as a restored backup does. [restores.md](restores.md) replaces the check.
It accepted both changes to the simulator.

Raft lets a removed voter campaign until its removal commits. That was rejected by reasoning: the copy check assumes that it has asked
every possible winner, and a leader would have to run without being a voter. No safety rule depends on a pre-vote.

The first version granted any pre-vote, and 2 of about 26,000 runs with extra faults never elected a leader. A candidate whose missing
entries were evicted campaigned again and again, and each new term reset the timer of the voter that could win.

Runs with moves and data faults in every seed found one more kind, in 3 of about 25,000. A member gave up its identity, on retiring or on
discarding its tail, while a leader's log held an addition that it had not received. That cost a vote as a wipe does. A leader adds
only a member that is within 300 ms of entries, so the member now waits until the committed log is further ahead than that.

One such run never ended, for a reason unrelated to moves. A new replica suspected its only member, so each cache miss sent it to another
forwarder, and each switch caused several replies. After the last forwarder it now waits for a member, suspected or not.

## A lost majority

A flag that accepts the loss of entries that a replica has applied was planned and dropped. Every other lane's log stores positions
that count the lost batches, so continuing would need placeholders of the exact sizes, or a rollback of all lanes. The command
refuses instead. It has no flag for silent nodes either: removing one from the cluster file is as explicit, and also fences it.

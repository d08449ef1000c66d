# A move ends before a common voter is replaced

## Problem

If a common voter lost its disk during a move, its promotion first ended the joint configuration. The move's region then held two of four voters, and [its loss stopped the order](bugs/region-loss-during-move.md).

## Options

| Option | Verdict |
|---|---|
| Restore the weights after the replacement | Only shortens the interval |
| **Promote no common voter, and end the move first** | Chosen |

With three members, a joint quorum without one common voter needs all three other voters, so they can also commit the removal. Only the choice of a successor could prevent it: a replaced leader
waited for the emptied member if all others were draining. It now counts a learner as it counts a draining member. The voters' counts are 6, 3, 2, 3 instead of 6, 4, 4, 3.

## Cost

The emptied member votes one removal later. Until it does, the lane has lost one member, and survives no second fault, as without a move. Eight lines are added.

## What remains

`Member` still has the step that ends a joint configuration. The model checks it for both uses, but only the removal of a common voter in racing moves selects it. That case still leaves 3 of 4 until the move ends.

# The loss of a region during a move within it stopped the order

**Closed.** The part that is marked as open below was fixed by [ending the move first](../move-before-replacement.md).

- **Found by** a model checking a record of clients' requests, in 4 of 4 aimed runs, with three and five members.
- **How it showed:** the region failed between the addition of the new voter and the removal of the old one, which took 70 to 570 ms per lane. The order stopped until the region
  returned, or until `lane recover`. Nothing was lost.
- **Cause:** the voters were then 2 + 1 + 1, and the other regions held exactly half. [The design](../member-moves.md) considered only the loss of one node.
- **Fix:** the addition starts a joint configuration. For a move from A to D it lists `A B C D B C`. More than half of that list is exactly a majority of `A B C` together
  with one of `B C D`. Entries, checkpoints and marks keep their encoding and their counting rule, and an addition of 0.2.0 keeps its meaning.
- **Tests:** `loss_of_a_region_during_a_move_within_it_leaves_a_majority`, `delivery_continues_after_the_loss_of_any_region_at_any_step_of_a_move`,
  `common_voters_restart_and_continue_without_the_region_of_a_move`, `common_voter_is_replaced_only_after_the_joint_configuration_has_ended`,
  `quorum_of_a_joint_configuration_prevents_a_recovery`, and the model's configurations with `joint` in their names.
- **Cost:** a member's status has one more field.
- **Open:** if B or C loses its disk or is moved within the window, one more entry returns the lane to 3 of 4 until the move ends. A model testing the fix showed that the region's loss then
  still stops the order. Restoring the weights afterwards would only shorten that window: `B C'` is disjoint from the joint quorum `A D C`, so no single step can make it a quorum.
  `loss_of_a_region_after_a_lost_disk_in_the_same_move_leaves_a_majority` is expected to fail.

## Safety

The only new quorum is `B C`. The quorums of consecutive configurations must intersect:

| Step | Verdict |
|---|---|
| From `A B C`; to `B C D` or back | Safe: a joint quorum holds a majority of each |
| Replace the incarnation of A, or of D | Safe: the quorums before and after hold a majority of the other three |
| To `A B C D`, each listed once | Safe: 3 of 4 are a joint quorum |
| Remove B, when moves race | **Unsafe:** `A D` and `B C` are disjoint. It follows the step above. |
| Replace the incarnation of B by B' | **Unsafe:** `A D B'` and `B C` are disjoint. Likewise. |

With the direct steps allowed, `joint_removal_of_common_voter` finds a divergence and `random_joint` a lost entry.

| Other counts | Rule |
|---|---|
| Elections, commits, marks, resignation, lookahead, the answers that an intact disk needs | The weighted list |
| The ID quorum; the checked voters that a copy needs | Still 3 of 4, which is a joint quorum. They wait for the removal at most. |
| The refusal of `lane recover` | The weighted list too. Here the stricter count is the unsafe one: it would recover beside three of six voters that can elect a leader. |

## Rejected

- Removing the old voter first only shifts the window to the loss of any other member.
- Deriving the pair from ranks: they come from the cluster file, about which nodes may disagree, and an addition of 0.2.0 would change its meaning after an unsafe step has followed it.

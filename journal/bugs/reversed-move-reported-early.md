# A reversed move was reported before any node had it

- **Found by** a model testing the operator's commands.
- **Symptom.** `lane move` and `node remove` succeeded. The nodes then finished the original move, and the removed node voted in every lane.
- **Cause.** Both commands compared only the present voters with the operator's file.
- **Fix.** They also require that each member of the lane runs with the same moves.
- **Test.** `node_commands_wait_for_what_the_nodes_run_with` among the cluster tests.
- **Cost.** One more probe of the members.

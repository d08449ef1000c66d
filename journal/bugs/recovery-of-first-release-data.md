# Data of 0.1.0 never started after `lane recover`

- **Found by** a model testing the upgrade.
- **How it showed:** a cluster lost a majority before its first start with a later release. `lane recover` succeeded, and every node then waited "for a node that has run".
- **Cause:** directories without a generation select one only if they are a majority of a lane's members.
- **Fix:** the only voter of a recovered lane counts as that majority.
- **Rejected:** letting the command store the generation. A node whose file was deleted would then differ from the running nodes, whose generation must take precedence.
- **Tests:** `sole_voter_without_a_generation_is_a_majority_of_its_lane` and `replay_of_the_plan_leaves_a_recovered_lane`.

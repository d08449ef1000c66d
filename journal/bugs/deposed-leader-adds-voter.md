# A deposed leader let a node win one term twice

- **Found by** the model checker, in a new configuration for [joint quorums](region-loss-during-move.md). The four voters of 0.2.0 show it too. It was not seen on processes.
- **How it showed:** of four voters, D won a term and lost its disk. The previous leader, unaware of that term, replaced D's incarnation in one entry and sent D that entry.
  D was then a voter by its own log, and won the same term again. Two logs of one term can differ, and aggregators combine their marks.
- **Cause:** nothing confirmed the leader between the loss of the disk and the addition. With an odd number of voters, the commit of the removal did so.
- **Fix:** every addition waits for the commit of an entry that is newer than the learner's first reply. Its quorum would include a voter of any later term that an earlier incarnation has won.
- **Tests:** `deposed_leader_does_not_add_the_new_incarnation_of_its_successor`, and the model's `copy_of_surplus_voter` and `joint_copy_of_new_voter`.
- **Cost:** at most one commit per addition, which overlaps the catch-up. A leader that has no quorum without the lost disk no longer replaces its voter.
- **Failed attempt:** a model in which that entry is free never ended, because delayed replies of two incarnations alternate. It has the budget `skips`.

# A backup with a member that stopped early elects no leader beside an empty member

**Closed:** [one restore manifest](../restore-manifest.md) has replaced this mechanism, and its limits.

**Open.** It is an outage, which `lane recover` ends.

- **Found by** a model testing the restore procedures.
- **How it showed:** of three lane nodes, one stopped 10 s before the others for a cold backup. It and one other were restored, and the third started empty. No lane elected a leader in 30 s.
  The logs advised to begin again, which gave the same state. With 2 s between the stops, and on 0.2.0, the cluster ordered.
- **Cause:** `list_outdated_nodes` [withholds the votes](restore-mixes-directory-ages.md) of a directory whose order ends more than 5 s plus 216 rounds before the epoch's. One voter of three remains.
- **Considered, not built:** keep the votes if the directory states a round after the `start-round` of the node that started the epoch. The command runs on each machine alone, and the epoch
  does not carry that round. It would take a new format, or moving the decision into the nodes' backup check. The start round also does not distinguish an early stop from a copy of one node
  that then ran on and voted. There was no time to test such a change of who votes, and a wait is better than a wrong position.
- **Changed:** the command's output, both log lines and `docs/recovery.md` name `lane recover` on the member that stopped last. In the finder's runs, that kept all 153 positions.
  The backup procedure says to signal the lane nodes at once.
- **Test:** `cold_restore_keeps_a_majority_with_an_early_stopped_and_an_empty_member`, an expected failure. It checks the command's decision, so it needs no election timeout.

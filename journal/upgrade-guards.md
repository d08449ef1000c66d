# An upgrade changes no state machine, and moves no member out of its comparison

## The primary state machine of older data

Releases before 0.4.0 did not record `settings.state_machine`, so the first start [took the name in the cluster file](bugs/result-changes-with-state-machine.md), even an edited one.

| Source of the earlier name | Verdict |
|---|---|
| A replica's snapshots and results | No evidence. A replica of another state machine stored the same files under its own name, and all replicas can be emptied. |
| The payloads in the lanes' logs | A guess, and they may be trimmed |
| Assume `ledger`, and ask only for other names | Leaves the edit from another name to `ledger` |
| `adopted-cluster.toml` | Only to refuse. By reading, a running node of 0.3.0 adopts an edited name, so an equal one proves nothing. |
| **The archive's last segment** | Chosen. Only a primary replica writes it. An empty archive does not count, because a restore's fence has the cluster file's name. |
| **`LANECAST_PREVIOUS_STATE_MACHINE`** | Chosen where the archive gives no name. A key in the cluster file would be refused by the earlier release, and a flag would need code in each custom replica. |

The variable has priority, because the earlier releases permitted a change, which the archive may not have reached. A false value is outside the fault model.
Lane nodes check too: with a check in replicas alone, a new replica would recompute the results. A restore from the archive writes the name itself.

**Cost.** A cluster whose nodes read its archive needs no step. Any other sets one variable for one start. That start reads the archive's head once. The check follows the replay of the log, so a refused
node may already have the new format. About 60 lines.

**Test.** `data_of_a_release_starts_only_with_a_state_machine_that_is_known_to_be_its_own`, on the fixtures of three releases.

## Moves during the comparison of IDs

The [comparison](id-comparison-waits.md) waits for the listed members, so `lane move` could end it without the only member that had the right key. The command now refuses while a voter other than `--from` lacks IDs.
A status does not tell a comparison from a copy, so it also refuses beside a voter that copies IDs after the loss of its disk. It refuses for a dead `--from` too, since that may only be stopped; `--force` states that it is lost.
A move's new member is no voter until it has all IDs, so concurrent and cancelled moves are not affected.

**Test.** `lane_move_takes_no_member_out_of_the_comparison_of_ids`.

# Independent test of the restore manifest

It tests [the restore manifest](restore-manifest.md). The verdicts are model-labelled. All runs used real processes on 4 cores of a busy machine.

## Method

Three banks submitted about 600 transfers per second in all, and the nodes were killed in a random order with gaps of up to 200 ms. Backups were `tar` files, as in the runbook.
After each restore every transfer that had ever been sent was sent again. The check required that each acknowledged position below the printed one holds the same ID, that no ID is in the order twice,
and that each retry's answer is its position in the export.

## Faults found and fixed

| Trigger | Effect | Fix |
|---|---|---|
| The backup is extracted after `inspect`, beside the nonce | `apply` accepted it. A transfer moved from position 812 to 1598, with a printed position of 1769. With a plain `tar -x` over the files, all replicas halted. | The manifest has a checksum of each inventory, and `apply` compares it. |
| `--new-epoch` or `inspect` is repeated after a partial `apply` | It replaced the tokens, so `apply` refused the remaining directories and advised to empty them. In a restore of the present directories those are the only copy. | `inspect` keeps an existing nonce, and a failed `--new-epoch` removes only its own. |
| The cluster file has an unfinished move, or the `lanes` of a backup from before a move, as the runbook had advised | The fence covered only the listed members. An epoch started while the real voters ran. | Former members, lane nodes without lanes, and unlisted nodes with a valid certificate count as possible voters. The runbook keeps the current `lanes`. |
| The directory of a selected log is emptied before `apply` | Exit code 0, and lanes that never start | A refusal |
| `ip_nonlocal_bind=1` | Every address counted as local, and so as fenced | The address must receive a datagram from itself. |

The tests are in `crates/lanecast/tests/cluster/restore_mistakes.rs`. The fixes add about 80 lines. `apply` builds the inventory once more. A cluster with spare lane nodes or former members may need one more
fence or revocation.

The design had rejected a hash of the inventory *instead of* the nonce. Both are needed: the nonce identifies the directory, and the checksum its contents. The directory's fingerprint was the other option for the second part. It misses
copies in place, and changes while a restore from the archive fills the directory.

## Open: a sole voter closes rounds

A lane with one voter admits nothing, but it closes rounds, so other lanes acknowledge positions that depend on one disk. The first version of
`forced_recovery_keeps_the_order_…` did not wait for the second voter of every lane. It lost that disk, and `lane recover` rightly refused four lanes. By reading, `plan` refuses the present directories too once they record such a round,
which leaves the archive or the backup, and loses acknowledged transactions. The interval ends with the second vote of each lane. A restore of 0.3.0 had none; `lane recover` has always had it.

The likely fix is a leader that closes no round until it has enough voters. It is untried, and promotion measures a learner's distance in rounds.
`restored_cluster_acknowledges_nothing_while_a_lane_has_one_voter` is the expected failure.
It was [fixed in another way](marks-need-enough-voters.md).

## Cases that held

| Case | Result |
|---|---|
| Two backups mixed, with empty nodes; 0.1.0, 0.2.0, 0.3.0 and this version; 3 or 6 lane nodes; with and without an archive | Refused, or right |
| A backup during a move, without one node; from before a move of all members; the same with those nodes removed and listed again | Right, and the move ends by itself |
| A backup just after `lane recover` | Right |
| `inspect`, `plan` and `apply` killed after increasing delays (94 kills, of both kinds of restore), and repeated | Right |
| Stale inventories of an abandoned restore | `plan` accepts them and `apply` refuses. A second plan is right. |
| A later archive | Refused. With `--archive` naming an empty directory the order is right, and the replicas report `ARCHIVE FAILS`. |
| An earlier archive | The replicas extend it from the logs. If the lanes have trimmed what it lacks, they report `ARCHIVE FAILS`, and an export fails at the gap. Putting the later archive back after the restore repairs that. |
| The old directories started from another path, with the old cluster file | Alone they acknowledge to clients with the old file, and to none with the new one. Beside one restored node, neither side acknowledges. |

The last case is outside the fault model, as is a stale inventory of a node that runs again. Without a move or a changed address, both majorities need one common address, so they cannot acknowledge at the same time.
Two further refusals were considered. A list of a node's directories in tmpfs ends with the reboot that starts an old service. Binding the inventories to a `revision` would void them at each revocation that `plan` asks for.

A load balancer that always accepts causes only a refusal. So would a failure of `read_positions` to return a position.

## Changed tests

| Test | Verdict |
|---|---|
| `valid_backup_survives_the_loss_of_any_node_at_any_time` | Needing a second restore is a real cost in availability, and gives no wrong answer. But the test was weaker than that requires: it restarted the lost node, and its fallback used a new cluster. The node now stays down, in the same cluster. `restored_lanes_survive_an_outage_of_any_node_at_any_time` has the part that needs no command. |
| `lagging_members_continue_after_…`, `other_lanes_pass_after_a_forced_recovery_…` | Nothing covered the loss of one of two restored voters, or `lane recover` after a restore. `forced_recovery_keeps_the_order_after_the_loss_of_one_of_two_restored_voters` does. |
| `second_restore_survives_the_loss_of_the_longest_log_…` | Accepted: the same cost, with the same checks of the order |
| "A node that was started empty meanwhile is restored too" | Rightly dropped: an inspected node cannot start, and an emptied one must get no vote. |
| The age rule, start rounds, markers and `member_stores_the_committed_log_…` | Deleted with their code. The refusals of `plan` and the mixed backups cover their outcomes. |
| `earlier_majority_…_prevents_it`, `second_cold_restore_of_a_node_…`, the tests of later directories | As strict: they were expected failures, or now check the order too. |
| The simulator's oracle | The exemption for commits without a batch never ended after a restore. It now ends with the first commit under enough voters. |

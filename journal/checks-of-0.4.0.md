# Checks of 0.4.0 outside CI

A model that wrote none of the product's code extended the [audit](../docs/verification.md#audit), and ran it on the final code, `d08a3282`. Each run had 4 CPUs of a 32-CPU
Intel Xeon virtual machine, whose other CPUs ran the other checks.

**No run lost, moved or doubled a transaction, or gave a wrong answer.** The longest delivery gap was 1.05 s. Two of the three runs at half of the capacity
[failed](#at-half-of-the-capacity), because an emptied member did not catch up through the audit's proxy.

## Promises

[The earlier list](promise-audit.md) still applies. These were not checked before:

| Promise | Check |
|---|---|
| P1 to P9 hold under load | A bulk load of 56% of the measured capacity. Each of its rows and answers is checked for P1 to P3, and against a serial ledger. The six recorded banks check all other rules beside it. |
| Holds: the rights of payer, payee and operator, and the expiry time | `reserve`, `post`, `void` and `expire` in the serial ledger: results, reserved amounts, statements and both banks' tails |
| The cluster expires holds itself | No hold is open at the end, and each expiry names a hold that was reserved |
| `cancel` makes an ID final | Its result, and the rules for conflicts |
| An opt-in to business dates pays nothing twice | Two banks opt in under load and faults, and retry with and without dates. No ID is in the order in both forms. |
| A date is part of the ID, is required exactly under the policy, and expires at its end | One ID under two dates; `invalid` only on the documented side of the command; the dates on both sides of the horizon |
| Apply-only replicas and shards give the same answers | Two shards and one replica with statements, under all faults and rules |
| The cluster file can change while nodes run | An edit changes a limit and a replica's kind, during short faults |
| Upgrades are rolling, and a node can be rolled back before `finalize` | Six steps of faults run on mixed binaries. P4 applies to each restart. |
| Rules change at one position, within `finalize` | Exactly two control records, between the command's start and end. The serial ledger changes its rule there. |
| A restore from the archive keeps its prefix, without and with a checkpoint | All rules on the new order. The logs must show whether a checkpoint was loaded. |
| Data of each release opens whole | [Upgrades](#upgrades-from-earlier-releases) |

The self-test falsifies a record in 116 ways, which cover all 41 rules, and the bulk load's rows in 11.

Not checked: exchanges, freezes, currencies other than the bulk load's, pruning, `restore --to-position`, P6 for the bulk rows, peers' memory, full disks, clock faults, S3, and the Java and Python clients.

## At 1,500 attempts per second

Each run has all default steps, a rolling upgrade and a cold restore, on ext4 images. The seeds were new.

| Seed | Topology | Further restores | Positions at the end | Faults | Longest gap | Result |
|---|---|---|--:|--:|--:|---|
| 69 | Five members, relays, apply-only replicas | | 149,000 | 49 | 0.36 s | Passes |
| 94 | Five members, an archive | Both from the archive | 258,000 | 45 | 0.45 s | Passes |
| 111 | Relays, an archive, apply-only replicas | Both from the archive | 260,000 | 53 | 0.92 s | Passes |

## At half of the capacity

The options were `--capacity-ratio 0.56 --node-cpu-count 2`. All nodes shared 2 CPUs, and the clients and the proxy the other 2. The images were in `tmpfs`, so syncs cost little.
The capacity is the mean of 5 s without a rate limit, of which single seconds differ by up to 25%. The next release was a release build. Rates are per second.

| Seed | Steps | Capacity | Answered: median, mean | Bulk rows | Longest gap | Result |
|---|---|--:|--:|--:|--:|---|
| 66, apply-only | A lane node's and a replica's disk, two pauses, an isolated region, a power loss of all, an edit, a restore from a checkpoint | 156,000 | 83,000; 74,000 | 5.0 million | 0.94 s | Passes |
| 70 | A move, a destroyed region; three further steps were skipped | 213,000 | 107,000; 105,000 | 33.3 million | 0.31 s | **Fails:** two emptied members did not vote within 240 s. The median is also 89% of the offered rate, below the limit of 90%. |
| 76 | An upgrade, a pause, a stutter, a paused majority, a cold restore | 232,000 | 125,000; 121,000 | 11.3 million | 0.86 s | **Fails:** after the restore, an emptied member did not vote within 240 s, so the restored order was not checked. |

The proxy reads at most 64 KiB per connection in each pass of 5 ms or more. That is the cause: the same binary passes with `READ_BYTES_MAX = 1 << 20` in `audit/faults/proxy.py`, and nothing else changed.
**That change is not in the repository**, because the code was already final, and nobody else has reviewed it.

| Seed, with reads of 1 MiB | Steps | Capacity | Answered: median, mean | Bulk rows | Longest gap | Result |
|---|---|--:|--:|--:|--:|---|
| 70 | A move, a destroyed region, a pause | 265,000 | 154,000; 151,000 | 6.6 million | 0.26 s | Passes. The move took 7 s instead of 58. |
| 70 | A move, nine pauses to build a backlog, a destroyed region, partitions | 245,000 | 138,000; 137,000 | 10.4 million | 0.21 s | Passes. The region's step took 24 s. |
| 70 | A quorum member's disk, a lost majority, a restore without a checkpoint | 272,000 | 0; 63,000 | 3.8 million | | **Fails the rule for the rate**, since those steps stop the order for most of their 21 s. All other rules hold. |
| 76 | As above | 263,000 | 141,000; 134,000 | 11.5 million | 1.05 s | Passes. The emptied member voted after about 11 s. |

The failures still show something about the product. **A member whose link leaves little beyond the live stream stays without a vote for as long as the load lasts**, and its lanes then tolerate no further fault.
Gateways do not slow down for it. In seed 70, both members led lanes again 24 s after the load had stopped. With the narrow proxy, `7601c1c2` finished that step in 38 s, but answered a median of only 45,000 of the 148,000 offered.
Each of these is one run.

## Upgrades from earlier releases

`python3 -m audit.release_upgrade` ran for `bdfa868`, `f292438` and `b23e195`, each with `keep`, `archive` and `discard`. The last two had trimmed every lane. One run per release stopped the old nodes with SIGKILL.
**All nine keep every answer.** Each has 9,900 to 23,500 transactions, with expired IDs and interest, and compares every retry and lookup, a conflict for each tenth, the balances, four tails and the statements.

- With `discard`, tails are not compared. 0.1.0 has no statements, and its client cannot reach later nodes.
- A bank's tail has gained `open_accounts` and `set_limit` since 0.1.0. The first version of the check failed on those; it now skips them, as step 10 of 0.2.0 says.

## The 77 reproductions of the bugs of 0.2.0

66 pass unchanged. Six ran at a time on 8 CPUs. `lagging_voter_delays_failover` is among the 66, with a gap of 0.91 s, but **its bug is [open](bug-lagging-voter-delays-failover.md)**:
on a saturated machine it had 3.66 s at `7601c1c2`, and 2.74 s at `714a4034`.

| Script | Why it does not pass | Replacement |
|---|---|---|
| `pipe_never_recovers_after_outage`, `pipe_repeated_row_blocks_account` | A pipe with `--timeout` now exits, and otherwise retries by itself | `reproductions/clients/pipe_retries_through_outage.py` |
| `removed_node_restart_loop` | `node remove` needs `--reduce-redundancy` | The script of that name in `reproductions/operations/` |
| `old_replica_writes_restored_archive` | A restore needs a fenced majority | The script of that name in `reproductions/operations/` |
| `older_directory_undoes_revocation` | The command refuses the older directory | `an_older_file_undoes_no_revocation_and_no_suspension` |
| `no_critical_alert_for_outage` | It reads only the metrics of the former alerts | The case of `LanecastNoAggregator` in `deploy/alerts_test.yml` |
| `archive_tail_has_results_of_former_primary` | Its trigger, a change of the state machine, is now refused. The example that it needs was not built. | `change_of_the_primary_state_machine_is_refused_and_changes_no_result` |
| `statement_gone_while_replica_restarts` | `init` needs `--force` for two replicas | A copy with that flag passes |
| `slow_store_stops_restore` | A restore is now repeated with `restore apply`. It ran only at `7601c1c2`. | A copy with that command passes |
| `k16_round_trip_throttles_admission` | It rewrites the cluster file in place while nodes read it | A copy that writes it once passes |
| `partial_file_adopted` | `lane move` refused the reversal while two lanes of the first move had no leader. It had passed twice before. | A copy that repeats the command passes |

The first seven replacements run in CI. The four copies are not in the repository.

## 30,000 new simulator seeds

Seeds 4100000 to 4129999 ran on `d08a3282`. **None violated safety, and three failed on liveness.** The slowest resumption of delivery took 1.72 s.
The three show two product bugs. Both are open, and neither has a test in CI; `lanecast-simulator --seeds SEED --trace debug` reproduces them.
In both, nodes only wait: no disk lost synced data, and no answer was wrong. The remedies below were tried with a temporary change to the fault injector, and each run then passed all checks.

### A delayed feed request leaves a cursor behind the trimmed log

[Fixed since](bugs/feeds-never-catch-up.md).

Seed 4109139 has lanes of one member, two replicas and `log_retention_s = 0`. Its faults are within the fault model.

1. The link from a replica to lane 0's member stalls for 1.6 s, in that direction only. The replica receives entries through index 202, until its lease of 1 s expires.
2. The member trims its log to index 185. The delayed requests then arrive in order, and the oldest creates a cursor at index 166.
3. `FeedServer::handle_request` never advances `next_index` for a later request of the same range, so the member keeps answering `FeedTrimmed` with 185.
4. The replica needs 203, so it ignores that answer and keeps its range. Its requests renew the cursor's lease, and it has no other source.

The order continues. That replica stops, and the other withholds results for lack of a confirmation. A restart of the replica or of the member ends it.

Inferred from the code: with several members, the replica takes the overdue entries from another one. With the default retention of 60 s, the request must be about a minute late, or the replica that far behind.
0.3.0 treats such requests the same way.

### Two new members wait for each other after a reboot

In seeds 4117399 and 4122564 all machines lose power, and two moves add node 1 to a lane of node 4, and node 4 to a lane of node 1.

1. Without a disk proof or a leader, a node needs an answer from every listed member of each of its lanes (`list_required_peers`), a move's new member included.
2. A node answers only for lanes that it has joined, and joins a lane only after its own disk check (`join_lanes`).
3. Nodes 1 and 4 therefore wait for each other, and the other members of those lanes wait for them. The order stops, although every node runs with an intact disk.

This is not the known issue of the cancelled move: no move was cancelled, and no vote was lost. The nodes log that they have no proof, and `lanecast node confirm-disk` for either new member ends the wait.

The simulated operator made all four moves while their lanes had no leader, which `lane move` refuses without `--force`. Inferred from the code: without that flag, both joins must be unsynced
or undelivered at the power loss, which is unlikely, since the second command also refuses while a running node has an older revision.

## Found on the way

| Finding | Outcome |
|---|---|
| After `finalize`, an apply-only replica refused every entry with `batch lengths require 6442454366 bytes` | The test's next release did not forward `allows_partial_batches` in its wrapper. Fixed in `928c28ee`. A real wrapper can make the same mistake, since that method has a default. |
| With 1 CPU for the clients and the proxy, the capacity was 3,200 a second | That measured the audit. Give them at least 2. |
| Three bulk runs on earlier commits and a saturated machine answered 70 to 85% of their offered rate | They failed only the rule for the rate. One had no answer for 60 s after `lane recover`, while two members copied their logs through the narrow proxy. |

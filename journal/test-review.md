# Review of changed tests

The reviewer was a model that wrote none of the changes. It read the removed lines of all tests, oracles, fuzz checks, planted bugs and CI
steps from `f292438` to `da20e2a`, also in tests that are newer than `f292438`. No workload or audit rule changed.

## Changes from `8bdd4d9d` to `fddef2ba`

A model that wrote none of the changes read them.

| Change | Verdict |
|---|---|
| `f3d96731`: half of the simulator's restores see every directory | Stricter: every earlier `first_position` is still a candidate, and so is the command's. A fixed seed may now select another one. `has_majority` is a copy, so the command's own is not simulated. |
| `b0e36e21`: an empty status continues the wait for an election | As strict: it still needs a new round within 60 s. The read before that wait still indexes the status. |
| `ae6128ec`: `damage_that_no_query_reads_is_detected` is a new expected failure | Valid: with queries added as a control, the damage is detected. A fix that verifies only on request, or after 2 s, would leave it failing. |
| `fddef2ba`: a new expected failure, and `restore_with_later_nodes` is split | As strict: the same steps in the same order. The expected text is that of the check for reassigned positions. |
| `708e53c5`: `replica_is_ready_without_a_result_block_...` is an expected failure again, and `lost_block_does_not_stop_trimming_...` is deleted | Accepted: their fix is undone, and the file is as before `db0edef7`. **Two gaps:** no expected failure shows that the lost block stops trimming, and the commit adds no test for the loss that the fix caused. |
| `708e53c5`: `stopped_replica_blocks_trimming.py` | Valid, but only read: its finding requires a trim before the fault, and one after the replica's start |
| `8bdd4d9d`: `start_random_nodes`, `build_peer` and the new helpers | As strict: the same probability and random draws, and `last_term` is the log's. `assert_no_position_is_reassigned` relies on the check in `run_ticks`, and also passes if all nodes wait. |

### Runs without the fix

Each test passed on unchanged code, and then ran with this change.

| Test | Change | Result |
|---|---|---|
| `a_tail_frame_that_takes_longer_than_the_deadline_...` | `ea023774` undone in `node_link.rs` | The new assertion fails: the cause is "no attempt has completed" |
| `peers_snapshot_does_not_wait_for_a_directory_...` | `db0edef7` undone in `state_machine.rs` and `workers.rs` | Fails after 60 s with "the replica's thread is blocked" |
| `diverged_statements_do_not_survive_...` | `db0edef7` undone in `indexer.rs` | The indexer panics with "gap in the indexed order". The test then **hangs**, and was ended after 11 minutes: `read_page` has no timeout. |
| The same | Without its first `open_index`, which stands for the replica's part of the fix | Fails with "diverged statements are served". That part itself is in `replica-core`, which this test does not run. |
| `recovering_node_exports_that_its_roles_are_not_ready`, `member_exports_the_member_count_of_its_lane` | Without the two exports of `c03ecc51` | Both fail. The second supplies the count, so it does not cover `Monitor`'s reading of the cluster file. |

### What `old_disk_in_move` lost

Since `7df4a68d`, a leader adds a learner only after a commit that is newer than the learner's first reply. The model needs a skip for that, and
this configuration has none beyond the initial one. It lost every execution in which **a later leader adds node 3**, and all that follows,
such as the removal of node 2. `old_disk_before_addition` had the addition, but no second step. It now has two, and must complete the move.

Temporary properties showed what a later leader reaches once node 0 has its old copy:

| Configuration | States | Commits its addition of node 3 | Completes that move |
|---|--:|---|---|
| `old_disk_in_move`, as [recorded earlier](runs/model.md) | 8,606,842 | Not measured | Not measured |
| `old_disk_in_move` now | 4,039,436 | No, and never appends it | No |
| `old_disk_before_addition` with one promotion step | 723,209 | Yes | No |
| `old_disk_before_addition` now, with two | 4,067,364 | Yes | Yes |
| `old_disk_in_move` with a skip | Over 77,000,000 | Not measured | Not measured |

The repaired configuration takes 44 s on two cores, and finds no violation. Its limit of two leaders loses nothing: four give the same count.
The last search was ended after 2,248 s of CPU time, without a violation. That is at least 70 s on 32 cores, which is too much for CI.

**Still lost:** executions that need the skip, and in which a leader also receives a `Rejected` reply and rewinds a follower.
With an old copy, only `random_moves_old_disk` permits both, and its copy is of node 1.

## Changes from `4cd0bdd` to `7f2b0673`

A model that wrote none of the changes read them, and ran no test. The fixtures 0.1.0 and 0.2.0 are unchanged since `f292438`.

| Change | Verdict |
|---|---|
| `1490cfd0`: the simulator's restore takes no term as one of a majority | Repaired in `f3d9673`. It was slightly weaker: the command can state a higher `first_position` than the simulator checks. It needs the command's `has_majority` in some runs. |
| `1490cfd0`: backups during elections, and a later directory that first starts after new commits | Restored: the audit is as before `fac1823`. `late_node_passes_after_another_lane_...` no longer accepts a waiting lane either. |
| `1490cfd0`: two expected failures of single rules become cluster tests; a bound rises to a term instead of its entry | Stricter: the lanes must commit. The changed expectation is the fix. |
| `f25df96`: the model has its own CI stage | As strict: both ignored tests that `root_tests` skips run there, and CI waits for its exit code |
| Expected failures become tests; two reproductions gain checks; the flood's factor is 1,000 | Stricter. The slow terminal's reader speeds up only after four times the export's timeout. |
| The planted bug, the alert's series, and the helpers of the replica, statement and admission tests | As strict |
| `755bf6f3`: `starting_node_takes_addresses_...` checks the link instead of the file; two helpers serve new tests | As strict: the same cases and limits |
| `wal/restored` has more fields | Accepted: version 1 is unreleased, and the fixture has them |
| The new file `replica/statements/missing` | It has version 1, a test of its layout, and since `db0edef7` a fixture |
| `8bdd4d9d`: `late_node_passes_after_another_lane_...` accepts that any member of the first lane waits (read by a further model) | Repaired: the empty member must vote before the late node starts. It was weaker, since such a run missed the test's subject. |
| `db0edef7`: `diverged_statements_do_not_survive_...` supplies the position of the divergence (the same model) | Weaker alone, and as strict with the three new tests of `replica-core`. No test joins both halves. |
| The `Delegate` hello, reply 8 and the statement chunk request have more fields | The wire version stays 2. Only nodes send them, and the upgrade stops all nodes. |
| Earlier: `reader_failover.rs`, `commit_times.rs`, `backfill.rs` and `regressions.rs` since `0544846` | As strict or stricter: every earlier case and assertion remains |
| Earlier: the two checks of `a2e9923` | Accepted. The oracle still checks the earlier snapshot's state. An ID that expired before its retry must still be refused. |
| Earlier: `check_majority` against `f292438` | Equal without repeated voters. Stricter in a move in a lane of three or five: it requires half of the weights, which implies half of the voters. |

These tests depend on real time:

| Test | Risk |
|---|---|
| The audit's cold restore, and the tests of `backup_check.rs` that leave a member out | A backup during an election can meet the [open waits](bugs/backup-check-refuses-valid-backups.md#what-stays-open) |
| `backup_does_not_continue_a_later_epoch_whose_round_it_has_closed` | Its first read indexes a status that is empty after a timeout. Its sleep of 15 ms must end within 40 ms to reach its subject. |
| `silence_within_a_frame_is_measured_from_its_last_byte` | A scheduling delay of 800 ms fails it |
| `a_tail_frame_that_takes_longer_than_the_deadline_...` | Its handshake and first bytes must arrive within the deadline of 2 s |

## Changes from `0544846` to `4cd0bdd`

Each was read by a model that did not write it.

| Change | Verdict |
|---|---|
| `408aec2`: the recording disk takes a lock | As strict |
| Tests of promotions append two entries, and count distinct voters; the oracle counts weights | As strict; the oracle is slightly stricter |
| The model's additions need a skip | **Weaker** for `racing_moves` and `old_disk_in_move`. The first now has a skip. With one, the second did not end in 200 s, so the bounded `old_disk_before_addition` covers [additions by a later leader without rewinds](#what-old_disk_in_move-lost). |
| `cold_restore_gives_no_vote_...` starts the node instead of reading the command's output | Not weaker: it was an expected failure |
| `a2e9923`: a replica may return to an earlier snapshot; a retry that races an expiry may get its position | Accepted. Seeds 204177 and 203059 failed on correct behaviour. The first applies only after a restore, before the replica has served or applied anything. |
| `4ead419`: a node with an intact directory takes its peers' moves | Reversed on purpose, with three new refusals. An unrevoked stolen node key can now give moves to any node that restarts. |
| `fac1823`: the audit and three tests take their backups outside elections | **Weaker**: they avoid the [open waits](bugs/backup-check-refuses-valid-backups.md) of such backups. Since restored. |
| `fac1823`: the later directory starts beside empty peers, then restored ones; `bounds_rise_only_...` is replaced | Stronger assertions, but **narrower**: no test starts that directory after new commits, or combines `raise_bound` with `is_term_ahead`. Since added: `..._that_first_starts_after_new_commits` and `later_directory_is_refused_whenever_it_starts`. |

## Changes from `da20e2a` to `0544846`

Another model, which also wrote none of the changes, read the removed lines from `da20e2a` on. No workload, audit rule, planted bug or released fixture changed.

| Change | Verdict |
|---|---|
| `00b8c32` and `ab3fb95` replace `copy_serves_although_the_next_six_...` with a test of the list of peers | **Weaker**, and restored. It failed before its subject: the replica caught up without a snapshot while the six others ran. They are now paused during the transfer. It fails without the fix. |
| `7b0ed67`: the restored limits, checks and model configuration | Stricter |
| `comparison_adds_an_id_that_only_the_second_peer_has` imports both peers' chunks together, after a restart | As strict, with `absent_member_delays_no_admission_...` for the choice of peers. The time until then is an expected failure. |
| `snapshot_that_continues_...` runs with and without the peer's samples | Stricter: the case without samples has the earlier assertion |
| `positions_of_uncommitted_rounds_are_not_confirmed` states two lanes | As strict: the same cases and results. The recomputation of positions has its own test. |
| `malformed_messages.rs`: omitted rejections join the general test; omitted headers pass with ten seeds, and must have been injected | Stricter |
| `EXPECTED_FAILURES` listed seeds 1037 and 9437 from `5f3074c` to `37fddc1` | It is empty again. A listed seed must fail with its text. |
| The random runs open their last tail only once the replica is not suspended | Accepted: the refusal is documented, and the wait has the earlier timeout |
| A refused call is resent while all gateways report `Unavailable` | The opposite of the earlier assertion, and the purpose of `30cd20b`. The case of `Stalled` is unchanged. |
| `order_view.rs`: a lane node's order point decides between two roots | As strict: every accepted position is checked, instead of the last |
| Two restore tests interrupt `restore --new-epoch` and repeat it | As strict: the later assertions are unchanged |
| `damaged_record_page_is_found_without_a_lookup` waits for the scrub instead of 3 s | Accepted: 3 s was the duration of an expected failure. It has a control now. |
| `tail_of_discarded_history_...` waits for the last acknowledged position | Stricter |
| `statement_continues_after_a_restore_...` reads its account page with `fetch_account_page_after_head` | Stricter: the earlier call must now wait for its position. `extract_backups` copies what it renamed. |
| `move_to_drained_members_never_ends` and the tests of other fixed bugs are no longer expected failures; the unreleased fixture 0.3.0 has two more kinds of file | Stricter |

## Changes from `f292438` to `da20e2a`

| Change | Verdict |
|---|---|
| `725aefc`: `lane_without_a_majority_...` accepts `busy` for up to 6 s instead of 2 s | **Weaker.** It stays, since a leader's delay depends on the machine's load. Two scenarios `lane_is_unavailable_2_s_after_...` have the 2 s; with a slow majority it is an expected failure. |
| `f274e75`: no tail of a foreign archive; a wider range for the slow replica's progress | **Weaker**, and both restored. The replica stays slower, which is the harder fault. |
| `a114912`: the model omits the marks' new commit point | The model now checks each point against its member's log. Only other tests cover the learner's use of it. |
| `a114912`: the partial partition has 2 s again; fewer mutations are exempt | Stricter |
| `b295d94`: a stall admits 90 to 120 transactions instead of 180 to 240 | As strict: the same range for 1 s instead of 2 s |
| `c4aef2f`: a stalled aggregator is not ready; a cached result is gone after 500 ms instead of 1 s | As strict. Both times exceed the cache's timeout of 400 ms. |
| `ea183c3`: archive objects of version 2 are compared as version 3 | As strict: every other byte must be equal |
| The oracle takes no archive probe for a claim of commitment; injected I/O errors may hit the data directory | Accepted: each exempts only that case |
| A false summary halts a replica instead of aborting it; damaged statements are a gap; skipped ones are copied; only dependent postings are withheld; a foreign certificate needs most nodes; the last replica with statements stays | As strict: each asserts the fixed behaviour |
| Power losses continue until both rare states occur; damage hits the first entry instead of byte 600; a paused leader's term is read | As strict |
| `f4a7672`: the superseded certificates of a bank | Stricter: the active certificate must still connect |
| `f4a7672`, `e9c0fc2`, `9ff3938` and `472a1be` delete the scripts of seven fixed bugs | They were expected failures. CI no longer runs these cases with those scripts. |
| Format versions, hashes, renamed requests, and the patch `restore-keeps-lost-position` | As strict |

## Changes after `632587e`

Each was judged by reading, by a model that did not write it.

| Change | Verdict |
|---|---|
| `51ed04d`: the audit's load waits for coverage | As strict: the predicates are unchanged, and a timeout fails |
| `304aa03`, `a2bbd9c`, `00f2608` | As strict |
| `d50ba4f`, `20e839e`, `3609439` | Stricter |
| `eaf8beb`: a backup waits until the logs state the end of the order | As strict for what is promised. These tests no longer take a backup just after an acknowledgement. |
| `f944a32`: the slow subscriber's tail may be closed | **Weaker**, since it could be closed at once. As the reviewer proposed, it now asserts that 10 s have passed. |

## Earlier changes

| Change | Verdict |
|---|---|
| `transactions_on_a_majority_...` had `failure_timeout_ms = 500` | Default settings again. It passed 25 of 25 runs on three cores, 21 of them three at a time. |
| `leader_that_stays_slow_...` had only the 125 ms | The healthy latency plus 60 ms is back, and holds with and without idle ticks |
| The model lacked `old_disk_in_first_election` | Restored: 14 million states, and 159 s on three busy cores |
| `lag_that_all_sources_share_...` lets lanes move, and waits 120 rounds (600 ms) instead of 20 | **Weaker.** The system fails both originals, which are now expected failures. |
| `009559e`: the archive restore waits for lane transfers | Accepted: `unknown` and `duplicate` are correct for a resent call, and the wait permits exact statuses |
| `5c79cfd`: the fuzz check required of account lists only their owner and order | Too weak. It now checks `from` and `limit` against the whole list. |
| `3688e44`: long statements are read in about 40 pages | As strict: every row is compared, and short statements keep their page sizes |
| `flood.toml` had a factor of 600 instead of 1,000 | Restored, and [measured](bug-flood-raises-latency.md) |

On three cores, `lane_without_a_majority_...` with the original 2 s met that limit in 2 of 2 runs. Both then failed an unchanged assertion,
with 1,634 and 2,254 `busy` calls after the recovery. Too little CPU for 48 MB/s is the likely cause, but that is not confirmed.

# Review of the tests that changed with the reviewers' fixes

By a model that wrote none of these changes. Three findings are fixed: the reproduction's layout, the final result of `.ci/run`, and the model's random search, which now has fixed seeds and its former number of steps.
The other weaker checks remain.

| Change (model-labelled, from reading the code at 377366c5; nothing was run) | Verdict |
|---|---|
| `http_lookup_spans_recovery.py`: the layout | **Broken.** It has two replicas and three members per lane, which `init` refuses since f368d548. It needs `init_arguments=["--force"]`. |
| `http_lookup_spans_recovery.py`: a wait of 3 s instead of 0.5 s | Stricter: the client now holds a status of the old epoch. A recovery that begins before the gateway's first answer is no longer run. |
| `.ci/run`: the final result | **It can report success wrongly, in rare cases.** A stage that exits with an error or times out is counted. But the summary reads only the last lines of existing logs, and `wait` ignores exit codes. If a background job is killed, or its `echo` or `cat` fails (full disk, failed output), its later stages have no log, and a stage with an empty log has no line. The summary should require one `passed` line per expected stage. |
| `.ci/run`, `.ci/check-python`, `.ci/install-tools`, `.config/nextest.toml`: the checks, against b23e195 | As strict. Every lint, type check, test, audit seed, simulation seed, reproduction and fuzz target remains. The four nextest filters select all ignored tests but the capacity benchmarks, as before; no doctest is ignored. The timeouts are new. With 32 CPUs or more, the real-time stages use 4 to 16 of them, except `root_tests`. |
| `CORES_PER_CLUSTER`: 4 instead of 8 | As strict: the same limits with half of the CPUs per cluster. A test that takes all permits no longer excludes the stages on other CPUs, which share its disk. |
| Model: a random search continues while an expected event is missing | Safety is as strict: the first pass is unchanged, and a violation in any pass fails. **Coverage is weaker:** an expected event must occur within 8 × `step_count` steps, with further seeds, instead of within `step_count`. An event can become about 8 times rarer unnoticed. This raises a limit and repeats the search until it passes; a reproducible search (fixed seeds and a step budget per thread) would be as strict. |
| Model: `AdoptBound` calls `set_peer_log_ends(log_end, log_end)` | It follows the lane's code and checks the same properties. It never has `candidate_end < log_end`, so the new pre-vote rule is outside the model, and it no longer calls `raise_required_log_end`. |
| Random runs: a voter with a renewed identity counts as lost | **Weaker.** After a cancelled move and a reboot of the new member, a lane gets one data loss fewer. So no run checks safety or progress with a full minority of lost disks in that state, where seed 869 stopped. The stop is a known issue without an expected-failure test. |
| Random runs: half of `roll_back_disk` is `roll_back_acknowledged_entry` | The same oracle, and a new fault that catches `vote-after-reboot`. The earlier rollback is half as frequent, and a seed gives another run than before. |
| Random runs: both clocks stop while no repair is pending | Stricter. A stop of both clocks during another fault is still not drawn for a clock that falls behind (an open bug, with expected-failure tests). |
| Simulator oracle: the exemption after a restore ends | Stricter |
| `isolated_leader_acknowledges_none_of_its_overwritten_entries` | As strict for a separate gateway; equal batch sizes are what size 1 stood for. **It no longer covers** the overwritten entries of a gateway in the leader's process. Such a leader now holds those requests, but it can still append some before it notices the partition. |
| `second_cold_restore_of_a_node_reassigns_no_position` also starts `replica-east-1` | The refusals are as strict. It no longer shows that a restored cluster answers a submission while only one replica runs. |
| `valid_backup_survives_the_loss_of_any_node_at_any_time` | Stricter: the lost node stays down, and the fallback uses the same cluster. |
| `cluster_that_is_destroyed_under_load_…` sets the policy first | Stricter: the old records can now be purged. A policy that follows the postings remains in `ids_expire_only_once_their_client_has_a_policy`, without a restore from the archive. |
| ID policies in `monitoring.rs` and `audit/faults/client_access.py` | As strict. The assertions and `check_id_expiry` are unchanged, and expiry now needs a policy. The audit has no submitting client without one; the cluster and simulator tests of expiry do. |
| `monitoring::check_metrics` and `lanecast_base_snapshot_lag_seconds` | As strict: one test requires the metric's absence, `statements::base_snapshot` its presence. |
| `submit_withholds_the_rows_…`, `sequential_submit_…`, `submit_retries_a_row_…`, `rows_are_not_written_…`, `pipe_retries_through_outage.py` | Stricter: the earlier cases remain, beside new ones. |
| `submit_answers_every_row_of_a_file_…` expects exit code 1 | As strict: an exact code, which `docs/files.md` states. |
| `--reduce-redundancy` in the removals from 3 to 2 replicas | As strict: the flag skips only the check of the layout, whose refusal `operator_checks` now asserts. |
| `force` in the mock cluster and, below 3 replicas, in the testbed | As strict: `transport/init.rs` checks the refusals. |
| `permissions`, `divergence`, `transport/init.rs`, `inventory_and_manifest_are_read` | Stricter: further cases or assertions |
| Wire samples and the manifest's fixture | As strict. The bytes of `client-2.txt` are unchanged. `node-3.txt` and the manifest changed in place, which is right only while their versions are unreleased. |
| `IdRecord::new`, `get_position`, the horizon in `handle_reply`, `suspend_machine`, the match arm in `client_commands` | As strict: the same values and assertions |

A second reading found the model's fixed seeds as strict, and so the skipping of empty snapshot files in `statement_replicas_fail_in_turn.py`. One more change is **weaker**: the random runs now confirm the disks of a lane in which
a voter has renewed its identity or retired, so they no longer require such a lane to recover without the operator.

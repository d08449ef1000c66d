# Review of the tests of commit times and of the clients' fixes

## Changed tests

| Change | Verdict |
|---|---|
| Scenarios of `commit_times.rs` that now use `assert_wait_until_repair` | As strict. They required progress on one clock or two differing ones, which is a guess. They now require the wait, its cause, and delivery within 2 s of the repair. |
| `liveness.rs` stops neither of only two lane nodes; `persistent_fault.rs` expects no progress beside a single lane node | Accepted. Both affect only lanes with one member, a tenth of the seeds. The first changes only those with two lane nodes of which one has no lane. The scenarios above cover the wait. |
| Random runs no longer stopped both clocks | Not accepted: it hid [wrong times that a wait prevents](suspended-leader.md). They stop them again, unless another fault is active. |
| The three unit tests of `wall_clock.rs` | The scenarios have their faults. The drift test has one rate instead of four, and the oracle now checks every run. |
| `wall_clock_steps_harm_neither_order_nor_latency` kills the node with the odd clock | As strict, together with `two_wall_clocks_that_differ_order_nothing_until_a_third_decides` |
| The schedule's tests of release by repetition | Deleted with the feature. The withholding that they checked is still checked. |
| `restores.rs`, `csv_input.rs` | Stricter |
| Two tests of `submit` expected exit code 2 instead of 1 | They read a pipe. Each now also submits a regular file and expects 1, as does `submit_answers_every_row_of_a_file_after_its_timeout`. |

This review changed `isolated_leader_acknowledges_none_of_its_overwritten_entries`. An isolated leader now holds its own gateway's requests, so the test uses a separate gateway.
That sends two transactions per batch, so the test counts replacements with the size of the overwritten batch instead of size 1.

## On real processes

| Case | Result |
|---|---|
| A lookup through HTTP and through Python spans `lane recover`, which loses two ordered transfers | Both are `not_seen`. `reproductions/clients/http_lookup_spans_recovery.py` keeps the case for HTTP. |
| `export`, `tail`, `balance` and `submit` with `>&-`, against mock nodes | `export` lost its rows with exit code 0. All now exit with 2, and `submit` sends nothing. |
| libfaketime steps both clocks of a leader back by the length of its pause, with one node down | Correct times. The test also passes without the hold, so only the scenarios prove that. |

`submit_sends_no_row_to_a_cluster_that_was_restored_meanwhile` failed once on a busy machine, with the correct status `unknown`: it can write its row before the client has seen the old connection close.

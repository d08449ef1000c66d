# Tests expected statuses that a change of leader alters

**Found by** a model at a load average of 200, where `checkpoints::pruned_archive_restores_ids_results_and_statements` failed once and its output was lost. With ten clusters on four CPUs it failed again, in 1 of 18 runs:
an expired ID got `unknown` instead of `too_old`. Whether the first failure was the same is not known.

**Cause.** The test's. The logs show that the call's lane returned to its preferred leader during the 66 ms of the call. The gateway then answers `unknown`, the client resends, and
[a refusal after an attempt in doubt ends as `unknown`](../../docs/retention.md). Likewise, a new transaction that is resent can get `duplicate` instead of `ordered`. Lanes return in the seconds after a restart,
which is where five tests required these statuses.

**Fix.** `assert_too_old` repeats a call that ends as `unknown`, and now also requires that the order has not grown. `submit_new_postings` requires that the order grows by exactly the calls' positions,
which a stale entry of the ID index would fail as it failed the check for `ordered`.

`local_start_prints_working_commands_and_keeps_its_data` got such a `duplicate` once, right after it had killed a leader. It now accepts either status in its new cluster, and checks the positions and results.

# `--sequential` paid a later debit ahead of an unacknowledged one

**Found by** a model testing the clients and connectors.

**How it showed.** On a pipe, an outage just longer than `--timeout` left `rent` unavailable. The next row, `bonus`, took the money, and the repeated `rent` was refused for good.

**Cause.** `--sequential` only set the window to one row. Withholding was left to `Schedule`, in which a debit does not depend on an earlier debit.

**Fix.** `Schedule::new_sequential` makes every posting a barrier. `conflict`, `too_old` and an invalid row also withhold the later rows.

**Test.** `sequential_submit_sends_no_row_after_an_unacknowledged_one` and `a_sequential_schedule_withholds_every_posting_after_a_failed_one_until_it_is_repeated`.

**Cost.** A sequential stream of JSON Lines no longer proceeds after a final refusal, and must be restarted. `--no-precheck` still passes invalid rows, as its documentation says.

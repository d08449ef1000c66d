# A constant error of an aggregator's wall clock stops a sole member

**Closed:** [agreement without history](../clock-agreement.md) has replaced the mechanism below.

**Found by** a model testing the fixes of restores and commit times.

**How it showed.** A lane's only member hears no lane node, and its wall clock steps forward. It ordered nothing until a lane node started if

- it had restarted with its clock 10 s behind, and the step was the correction, or
- the aggregator's wall clock was constantly 60 s behind.

**Cause.** The fix for suspended aggregators (`bugs/early-commit-time.md`) took any distance of an aggregator's wall clock from the last median for a jump of that clock.

**Failed attempt** (`532d8fdd`). The member records each aggregator's error at the last median. An aggregator whose error is unchanged within 1 s has not jumped, and so refutes a suspension.
If its clock agrees with the member's new one, and the member has never heard a lane node, the member takes its corrected clock.

**Rejected on paper.** Always continuing the median keeps the times of the first case 10 s early. Always taking a clock that an aggregator confirms lets two wrong clocks
replace the median of the lane nodes.

**Why it was undone.** It ended both waits, but a model testing it got wrong times where the member had waited: 10 s early beside a slow aggregator, and 10 s ahead after
a later common step. A wait is better than a wrong answer.

**A related wrong answer.** With or without that attempt, a member that started 10 s behind stays 10 s early if its correction first overshoots by 20 s. It continues
the only median that it has had. No further fix was tried.

**Tests**, all expected failures: `sole_member_that_started_with_a_slow_wall_clock_follows_its_correction`, `aggregator_with_a_constant_clock_error_refutes_a_forward_step` and
`sole_member_that_started_with_a_slow_wall_clock_follows_a_correction_that_overshoots`.

# A constant error of an aggregator's wall clock stopped a sole member

**Found by** a model testing the fixes of restores and commit times.

**How it showed.** A lane's only member hears no lane node, and its wall clock steps forward. It ordered nothing until a lane node started if

- it had restarted with its clock 10 s behind, and the step was the correction, or
- the aggregator's wall clock was constantly 60 s behind.

**Cause.** The fix for suspended aggregators (`bug-early-commit-time.md`) took any distance of an aggregator's wall clock from the last median for a jump of that clock.

**Fix.** The member records each aggregator's error at the last median. An aggregator whose error is unchanged within 1 s has not jumped, and so refutes a suspension.
If its clock agrees with the member's new one, and the member has never heard a lane node, the member takes its corrected clock.

**Rejected on paper.** Always continuing the median keeps the times of the first case 10 s early. Always taking a clock that an aggregator confirms lets two wrong clocks
replace the median of the lane nodes.

**Tests.** `sole_member_that_started_with_a_slow_wall_clock_follows_its_correction` and `aggregator_with_a_constant_clock_error_refutes_a_forward_step`;
`suspended_aggregator_with_a_constant_clock_error_makes_no_commit_time_early` guards the earlier fix. On processes, both cases continued after 1 s with correct times.

**Limit.** The member still waits for a lane node if every aggregator is far from the last median, and

- its error has changed since that median, or it was first heard after the step, or
- it is about as far ahead as the member's new clock, and the median included a peer's clock.

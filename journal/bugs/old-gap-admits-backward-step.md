# A sole member followed a backward step long after a pause

**Closed:** [agreement without history](../clock-agreement.md) has replaced the mechanism below.

**Found by** a model testing the fixes of commit times.

**How it showed.** A sole member that heard no other lane node was paused for 1.3 s. When its wall clock stepped back seconds later, commit times stood still.

**Cause.** A gap may be a step of the monotonic clock, so the member took its wall clock after one. Only a new median ended that state, and it had none.

**Fix.** It measures the step once, at the gap: the time by which the monotonic clock has advanced further than the wall clock. It then continues on the monotonic clock, less
that step. If the wall clock has decreased across the gap, that clock is the wrong one, and the gap counts as a pause.

**Tests.** `isolated_member_follows_no_backward_step_after_a_gap` and `isolated_member_follows_no_backward_step_that_exceeds_its_pause`.

**Cost.** If its monotonic clock steps forward and its wall clock steps back between the same two ticks, its times are now ahead instead of early.

**Limit.** See the end of `bugs/slow-clock-wins-after-pause.md`.

# A wall clock that was under 2 s behind won after a pause

**Closed:** [agreement without history](../clock-agreement.md) has replaced the mechanism below.

**Found by** a model testing the fixes of commit times.

**How it showed.** Two lane nodes ran, and one's clock was 1.5 s behind. After a pause of the leader for 3 s, all later commit times were 1.5 s early.

**Cause.** The rules that keep the choice of clock across a gap applied only to errors of over 2 s. Below that, the clock nearer to the median from before the pause won, which is the
earlier one. A report that was late by as much as the error had the same effect.

**Fix.** Of two clocks within 2 s, a leader writes the later one. Its median stays with the one nearer to its monotonic clock, also across a gap, so that repeated small steps of
the peer do not accumulate. A report's delay of up to 2 s is added to its reading as far as both local clocks confirm it.

**Rejected on paper.** Recording the later clock as the median: one late report of a clock that is 3 s ahead would select that clock permanently.

**Tests.** `pause_beside_a_slightly_slow_wall_clock_makes_no_commit_time_early` and `queued_reports_select_no_slightly_slow_clock`.

**Cost.** The only peer's clock now moves commit times ahead by up to 2 s, as the leader's own already did.

# The median stayed on a slow clock after a restart

**Closed:** [agreement without history](../clock-agreement.md) has replaced the mechanism below.

**Found by** a model testing the fixes of the backup check and of commit times.

**How it shows.** Two lane nodes run, and the leader restarts with its wall clock 1.5 s behind. Commit times are correct until the error exceeds 2 s. At an error of 2.5 s,
they were 2.5 s early in 3 of 3 runs on processes. Without the restart, they stay correct.

**Cause.** The first median of two clocks is the earlier one. The leader writes the later one without recording it as the median
(`bugs/slightly-slow-clock-wins.md`). Once the clocks differ by over 2 s, it takes the one nearer to the last median, which is a time that it did not write.

The same cause made a sole member's times 1.5 s early once its last peer fell silent: it continued the median, not the time that it had written.

**Fix.** While the leader writes its only peer's clock, it keeps the midpoint of the two clocks, and continues that on its monotonic clock. When they differ by over 2 s, the
peer's clock becomes the median if it is the nearer one to that midpoint, which means that the other has moved. A member that hears no peer continues the written time.

**Rejected on paper.** Taking the clock nearer to the written time follows a peer that moves from 1.5 s ahead to any lead. A new midpoint at each return below 2 s lets
jitter select such a peer.

**Tests.** `restart_with_a_slightly_slow_wall_clock_makes_no_later_commit_time_early`, `sole_member_with_a_slightly_slow_wall_clock_continues_the_time_of_its_last_peer`, and
`diverging_clock_is_not_followed_after_a_start` for steps and gradual changes of either clock. On processes, 313 of 1,049 times in four such cases were early before
the fix, and none in two runs after it.

**Cost.** A sole member whose last peer was up to 2 s ahead stays as far ahead until it hears a peer again.

**Limit.** The monotonic clock decides. If it drifts together with the wall clock, the readings equal those beside a peer that drifts the other way.

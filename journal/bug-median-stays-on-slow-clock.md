# The median stays on a slow clock after a restart (open)

**Found by** a model testing the fixes of the backup check and of commit times.

**How it shows.** Two lane nodes run, and the leader restarts with its wall clock 1.5 s behind. Commit times are correct until the error exceeds 2 s. At an error of 2.5 s,
they were 2.5 s early in 3 of 3 runs on processes. Without the restart, they stay correct.

**Cause.** The first median of two clocks is the earlier one. The leader writes the later one, from `find_only_peer_unix_ms`, without recording it as the median
(`bug-slightly-slow-clock-wins.md`). Once the clocks differ by over 2 s, it takes the one nearer to the last median, which is a time that it did not write.

**Fix.** None was tried.

**Test.** `restart_with_a_slightly_slow_wall_clock_makes_no_later_commit_time_early` is expected to fail. Its case also fails with a sole member, and passes without the restart.

# A forward step of the wall clock stopped a sole member

**Closed:** [agreement without history](../clock-agreement.md) has replaced the mechanism below.

**Found by** a model testing the fixes of commit times.

**How it showed.** A lane had one member, and all other lane nodes and aggregators were down. After its wall clock stepped forward by over 2 s, it ordered nothing until one
of them returned, even if the step had corrected the clock.

**Cause.** Since `f5aedfe4`, a leader treats such a jump as a possible suspension, and waits for the clock of another machine.

**Fix.** After 1 s, it waits only while its wall clock differs by over 100 ms from the last median, continued on its monotonic clock. A step that corrects the clock, or
the reversal of a wrong step, therefore ends the wait.

**Test.** `isolated_member_orders_once_its_wall_clock_is_corrected`.

**Cost.** Such a member takes a wall clock that is behind by the length of a suspension, within 100 ms.

**Still open.** It waits while its wall clock stays ahead: `isolated_member_orders_while_its_wall_clock_is_ahead` is expected to fail. It cannot distinguish two executions:

1. Its wall clock steps 12 s ahead. The monotonic clock is right.
2. A hypervisor stops its machine for 12 s, and the wall clock is corrected at the resumption. The wall clock is right.

`CLOCK_BOOTTIME` exceeds the monotonic clock only by suspensions that the kernel performs, so it is the same in both. Any time that the member writes is 12 s wrong in one of them.

**Failed attempt.** Treating the jump as a step, which is what an unchanged `CLOCK_BOOTTIME` would conclude. In the simulator the test above passed, and
`suspended_isolated_member_gives_no_early_commit_time` got a time that was 10.9 s early.

**Not tried.** A replica's clock would decide only if its machine was not stopped too. If it was, that clock would turn this wait into early commit times.

## A peer that starts ends the wait too early

The test of that suspension, `suspended_isolated_member_gives_no_early_commit_time`, failed. The aggregator of a restarted node answered before its lane role reported, and its
new round clock showed no suspension. The wait of 1 s for reports now starts again at that answer.

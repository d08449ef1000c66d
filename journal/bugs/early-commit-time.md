# Commit times before the submission, with correct clocks

**Closed:** [agreement without history](../clock-agreement.md) has replaced the mechanism below.

**Found by** two models, one testing replicas and one checking a record of clients' requests.

**How it showed.** After a pause of all lane nodes for 3 s, a posting had a commit time 3 s before its submission, or that of the last earlier batch, however old.
A statement since the submission did not list it. Reports that were more than 2 s late had the same effect without a pause.

**Cause.** A report that had waited in a socket counted as half a round trip old, and two of them outvoted the leader's correct clock. If all readings had expired, the leader
closed its batch without a time.

**Fix.** Each reading keeps its report's delay on the round clock. The leader takes its own clock if those delays explain its lead over every reading, up to 60 s. For 1 s
after a gap in its round clock, a delay proves nothing, since a jump of both its clocks looks the same. It then closes no round until it has a time, and a leader whose
followers stay silent resigns first.

**Failed attempt.** Waiting for a time without a limit stopped a lane whose leader got replies but no reports, in `leader_without_ids_closes_rounds_and_admits_nothing_until_it_has_them`.

**Tests.** In `commit_times.rs`: `pause_of_all_lane_nodes_makes_no_commit_time_early`, `reports_that_are_seconds_late_make_no_commit_time_early` and
`step_of_both_clocks_of_a_leader_changes_no_commit_time`.

**Cost.** After a pause of more than 2 s, a leader waits for a new report, or for up to 1 s.

## A leader that hears no other lane node

The sole member of a lane still closed batches without a time, 2 s after its last reading. Its wall clock alone could freeze the commit time for years, so it now has two
clocks: it continues the last median on its monotonic clock, and takes the wall clock only if that is at most 2 s ahead. After a gap on the round clock it takes the wall clock if
that is behind, since the gap may have been a step of the monotonic one.

A process that has had no median admits nothing. The exception is a node that holds all lanes alone, which takes its wall clock after 1 s, like the only lane node of a cluster.

**Tests.** The three with `sole_member` in their names.

**Cost.** A sole member that starts while it reaches no other lane node answers `unavailable`, even if the other lanes run.

## A suspended machine

Its monotonic clock stops, which looks like a forward step of its wall clock. Its times were early until it heard a current report. That also happened beside running
peers, because their readings from before the suspension had not aged.

**Fix.** The round clock of an aggregator on another node is a third clock. After a forward jump of its wall clock, a leader discards its readings and has no time until
such an aggregator has answered, or a report arrives 1 s later. Without reports, it takes its wall clock if the round clock has advanced as far.

**Tests.** The three that start with `suspended_`.

**Cost.** A forward step of over 2 s stalls a leader's lanes for a round trip and a report, or for 1 s without reports. A leader that then hears no other node waits until it does;
see `bugs/forward-step-stops-sole-member.md`.

## Aggregators that were suspended too

If the leader heard no lane node, and the aggregators were suspended with it or had started since, their round clock lacked the suspension. It took the jump for a step.

**Fix.** A clock reply carries the aggregator's wall clock. The jump counts as a step only if one of those is within half the jump of the last median, continued on the round
clock. Otherwise the leader waits for a lane node.

**Rejected on paper.** Taking a wall clock that an aggregator confirms: both may be the same machine's, and one step would freeze the commit time. `CLOCK_BOOTTIME`
shows a suspension by the kernel, but not one by a hypervisor.

**Tests.** `sole_member_that_is_suspended_with_all_aggregators_gives_no_early_commit_time`, `aggregator_that_starts_after_a_suspension_makes_no_commit_time_early`, and
`one_correct_aggregator_refutes_a_forward_step_of_a_sole_member` for availability. On processes, a suspension of 12 s was emulated by advancing all wall clocks, including
the checker's: 81 of 239 times were early before the fix, and none in two runs after it.

**Cost.** A clock reply has one more field. A sole member that hears no lane node now also waits if its wall clock steps forward together with those of all
aggregators that it hears.

**Limit.** No fix exists if both clocks of every machine that it hears have stopped, and only its own wall clock is then corrected. All readings equal those after a
wrong step of that clock, where it must continue: `wrong_clock_of_a_sole_member_that_hears_no_lane_node_changes_no_commit_time`. The probes of a gateway whose clock ran could show
the suspension, but are not used for that. `stop_of_both_clocks_of_all_aggregators_makes_no_commit_time_early` is expected to fail.

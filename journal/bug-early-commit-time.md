# Commit times before the submission, with correct clocks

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
see `bug-forward-step-stops-sole-member.md`.

**Limit.** If it hears no lane node, and the aggregator that answers first was suspended with it or has started since, all that it observes equals a step of its wall clock.
`CLOCK_BOOTTIME` would show a suspension by the kernel, but not one by a hypervisor; it has not been tried.
`sole_member_that_is_suspended_with_all_aggregators_gives_no_early_commit_time` is expected to fail.

# A wall clock that was behind won after a pause

**Closed:** [agreement without history](../clock-agreement.md) has replaced the mechanism below.

**Found by** a model checking a record of clients' requests.

**How it showed.** One of three lane nodes was down, and another's clock was 10 minutes behind. After a pause of 3 s or a cut of 5 s, commit times stood still.

**Cause.** Of two clocks, a node takes the one nearer to the last median. It forgot that median after 2 s, and then took the earlier clock.

**Fix.** The last median does not expire. It continues on the monotonic clock, except across a gap, which may be a step of that clock.

**Test.** `wrong_wall_clock_of_one_of_two_nodes_is_not_taken_after_a_pause`.

## A pause of more than half the clock's error

The earlier clock was then nearer to the last median. This was first listed as undecidable, because the pause looks like a step of the node's own two clocks. That was wrong:
a step changes the difference between the two nodes' clocks, and a pause does not.

**Fix.** A node keeps each clock's error at the last median. After a gap, it keeps its choice if the differences are unchanged. While only a late report could explain a change, it waits, for up to 1 s.

**Test.** `long_pause_beside_a_slow_wall_clock_makes_no_commit_time_early`. Without the fix, its times are 10 s early.

## One of two clocks steps back during the pause

A model testing this fix found it on processes: 51 to 113 of 654 commit times were up to 11.5 s early. The difference between the clocks had changed, so the earlier one won.

**Fix.** After a gap, a node takes the later clock if its monotonic clock confirms that one, unless the earlier clock has stood still. Until its first median, it discards readings that are over 2 s late.

**Failed attempts.** Waiting only if the local clock was behind the median passed in the simulator. A model testing it on processes showed that a report from the middle of the pause
still confirmed the wrong clock. Discarding late readings after every gap cost a leader its lanes when only its monotonic clock stepped.

**Tests.** `step_of_the_only_peers_clock_during_a_pause_makes_no_commit_time_early` and `queued_reports_confirm_no_clock_that_stepped_back_during_a_pause`.

**Cost.** With only two lane nodes running, a node whose wall and monotonic clocks both step forward during a pause, or while reports are over 2 s late, now takes its own time. The observations are the same.

## The step is as long as the pause

To the other node, the reports then equal those after a forward step of its own two clocks. To the stepped node, queued reports equal those after a step of its monotonic clock.
The second case needs no node to be down.

**Fix.** Other machines' monotonic clocks advance during a pause, and not during a local step. The rate probes already carry them, and `gap_detector.rs` compares them across
each gap. Late readings are discarded until a reply proves a step, and a node whose only peer's clock has stood still waits for that peer's reply. A node with at most two
running peers probes both, whichever it calibrates against. One that hears no lane node uses the probes of gateways and aggregators, and subtracts its wall clock's known error.

**Tests.** `step_of_the_only_peers_clock_by_the_length_of_a_pause_makes_no_commit_time_early`, `backward_step_by_the_length_of_a_pause_makes_no_commit_time_early_in_any_resume_order`
and `paused_sole_member_with_a_slow_wall_clock_gives_no_early_commit_time`.

On processes under libfaketime, with a pause and a step of 6 s in four arrangements, 150 of 150 commit times were early before the fix, and none after it.

**Cost.** After a step of its monotonic clock, a leader closes no round for one round trip.

**Limit.** If no gateway or aggregator on a third machine probes a paused node, two cases give it exactly the readings of a step of its own clocks: its only peer has stopped both
clocks, as a frozen virtual machine does; or it hears no lane node, and its wall clock has stepped back during the pause, by at most its length.
`stop_of_both_clocks_of_the_only_other_machine_makes_no_commit_time_early` and `isolated_member_follows_no_backward_step_within_its_pause` are expected to fail.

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

**What remains.** A leader that hears no other lane node for 2 s still closes batches without a time, as the sole member of a lane can. Its own clock alone could freeze
the commit time for years. `sole_member_that_hears_no_lane_node_gives_no_early_commit_time` is expected to fail.

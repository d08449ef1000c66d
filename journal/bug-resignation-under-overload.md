# A leader resigned although every disk was slow

**Found by** the scenario `fleet_that_is_slow_everywhere_holds_no_elections`, when new messages changed its random numbers.

**How it showed.** With all nine disks limited to less than the load, a leader resigned as `disk_stalled` within 5 s for 4 of 10 seeds.

**Cause.** A leader resigned when its own disk was 1 s behind the commits, whatever the other disks did. The failover only moved the backlog.

**Fix.** The limit rises by twice the fleet's lateness, up to 5 s. One of the 10 seeds still has an election.

**Test.** That scenario, unchanged.

**Cost.** While the fleet is late, a leader may hold up to 5 s of committed entries in memory instead of 1 s.

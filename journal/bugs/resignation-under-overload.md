# A leader resigned although every disk was slow

**Found by** the scenario `fleet_that_is_slow_everywhere_holds_no_elections`, when new messages changed its random numbers.

**How it showed.** With all nine disks limited to less than the load, a leader resigned as `disk_stalled` within 5 s for 4 of 10 seeds.

**Cause.** A leader resigned when its own disk was 1 s behind the commits, whatever the other disks did. The failover only moved the backlog.
With all links limited, followers found the busiest leader late, at twice the fleet's lateness.

**Fix.** While the fleet's lateness exceeds twice `failure_timeout_ms`, the limit is 5 s, and a leader is late only at six times that lateness, as for a transfer.

**Failed attempt.** A limit that rose by twice the fleet's lateness left elections in 4 of 10 seeds: three by a disk and one by a link.

**Test.** That scenario, unchanged. It passes with 10 of 10 seeds.

**Cost.** While the fleet is late, a leader may hold up to 5 s of committed entries in memory instead of 1 s, and a leader that is later still is replaced later.

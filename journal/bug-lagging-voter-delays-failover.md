# Open: a crash beside a member that catches up takes 4 s

**Found by** a model checking the clients' record under faults.

**How it shows.** After a long pause of one member and the crash of another, no call is acknowledged for 4 s.

**Cause**, from reading the code. The returned member counts as live, but the lane commits nothing until it has the whole backlog.

**Fix.** None has been tried.

**Test.** `reproductions/record/lagging_voter_delays_failover.py`.

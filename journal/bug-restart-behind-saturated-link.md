# Open: restarts behind a saturated link stop the order

**Found by** a model testing the fixes of failover under overload.

**How it shows.** One of three lane nodes is down, the banks offer three times what the links carry, and a second node restarts every 11 s. On processes, nothing is delivered
for 12 to 25 s, and the leader resigns with `no_majority` about every 5 s. Without restarts the longest gap is 0.12 s.

**Cause, as far as known.** Nothing limits the sum of what a node queues for its link. In the simulator, a node whose link carries 22 MB in 11 s queued 77 MB of feeds in
that time after the first restart, and 16 to 19 MB of forwards after each of the next two. The appends that the order waits for get the remainder, and all lanes share one
connection for them. The resignations are a consequence.

**Attempts.** The longest gap in the 11 s after each restart, in seconds, simulated with 12 lanes:

| Change | Egress of 2 MB/s | 4 MB/s |
|---|---|---|
| None | 6.7, 11, 11 | 1.1, 11, 11 |
| No resignation while the follower sends any message | 3.7, 10.2, 11 | 1.1, 10.4, 11 |
| A window of 1 MB while a lane's commits are stalled | 6.7, 11, 11 | 1.0, 2.3, 6.1 |
| Both | 3.7, 10.2, 11 | 1.0, 2.3, 5.8 |
| Both, with a window of 100 kB | 7.9, 10.4, 11 | 1.0, 2.3, 4.6 |

None keeps the bound of 2 s, so none was kept. Not tried: a priority of appends over feeds and forwards, or one window per link.

**Test.** `restart_of_the_only_follower_behind_a_saturated_link_causes_no_long_gap`, an expected failure.

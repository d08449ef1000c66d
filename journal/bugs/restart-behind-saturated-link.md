# Restarts behind a saturated link stopped the order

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

**The main cause is the restarted gateway.** Its window starts at 16 MB, which is 8 s of this link, and the waiting banks fill it at once. Leaders admit all of it, some in single entries of
about 700 kB, which appends and feeds then each repeat. A priority among those could not help: the round itself is larger than 2 s of the link.
Longest gap over four restarts at 2 MB/s, simulated, as the range over 4 or 6 seeds:

| Gateway's first window | Leader answers `busy` | Longest gap, s |
|---|---|--:|
| 16 MB | Never | 11 |
| 16 MB | While a lane has over 64 uncommitted entries | 11 |
| 16 MB | The same at 32, or above 500 kB uncommitted per node | 7.0 to 11 |
| 250 kB | Never | 2.0 to 11 |
| 64 kB | Never | 1.2 to 1.9 |
| 250 kB | While a lane has over 64 uncommitted entries | 0.9 to 1.7 |
| 250 kB | While commits are stalled and appends reach each follower over 100 ms late | 1.0 to 2.2 |

Two rows keep the bound, and neither was kept. A small first window makes every unused gateway start slowly, also in a failover at peak load, which was not measured. At 64 kB it failed
`client_with_large_frames_leaves_a_slow_connection`, and at each size up to 500 kB `lane_elects_a_leader_when_only_the_removed_voter_holds_its_removal`. A limit on uncommitted entries would
refuse everything with a round trip or a sync of over 0.5 s. What is missing is a first window that comes from a rate that the cluster has proven, which leaders could state in their announcements.

**Fix.** A leader whose links have been saturated admits no more than it commits in about 0.5 s; see [the append window](../egress-budget.md#the-append-window). [Credit from each leader](../leader-credit.md) has since replaced that window.

**Test.** `restart_of_the_only_follower_behind_a_saturated_link_causes_no_long_gap`.

# A subscription stayed on a replica that fell behind

**Found by** a model testing the clients. With a region's links at 150 kB/s under 600 kB/s of load, a Java subscriber on that region's node had not got a credit after 20 s, while the other replicas were current.

**Cause.** A lagging replica ended only the tails of shards, and each frame renewed the client's deadline.

**Fix.** It ends the tails of all lanes by the same rule. That alone changed nothing: the dials to the other regions crossed the same slow link and missed their stagger of 250 ms, so the lagging replica won
every round. After a region has twice ended a tail that it advanced, each dial of the next round now gets 3 s. The subscriber then had its credit within 1 s in 2 of 2 runs, beside a lag of 25 s.

**Rejected.** Ending the HTTP stream instead: it does not help a native client in the slow region, and would interrupt every stream while all replicas lag.

**Tests.** `replica_that_falls_behind_ends_a_tail_of_all_lanes` and `tail_leaves_a_lagging_replica_for_one_behind_a_slow_link`.

**Cost.** While all replicas lag by over 1 s, each tail moves every 4 s, as those of shards already did. A silent replica can then delay a move by 3 s.

# A read waited 2.5 s for a paused replica

- **Found by** a model testing the core: a balance took 2.6 to 3.5 s after the pause or isolation of the client's replica.
- **Cause.** A query's silence timeout exceeded the 2 s for which a replica holds a query that waits for its position.
- **Fix.** Until the answer starts, the first timeout is 1.5 s. A replica that works on a query sends receipts, and one that is so far behind is worth leaving. Within a frame the timeout stays 2.5 s, for lossy links.
- **Rejected.** 1 s: `a_query_may_wait_longer_than_the_silence_timeout_of_a_tail` requires 1.2. A probe on a second connection: it shares a slow link with the answer.
- **Test.** `a_query_leaves_a_replica_that_has_fallen_silent_within_2_s`.
- **Not checked.** It was not measured again on real processes, so the last second of the 3.5 s is unexplained.
- **Cost.** A query whose position is 1.5 to 2 s away is sent to a second replica.

# A query with a deadline below 2.5 s never left a lagging replica

**Found by** a model reading the code.

**Cause.** A replica holds a query for 2 s while it waits for a position, and the reader waited 2.5 s. Each new reader or command started with the same replica, and failed.

**Fix.** The first replica gets half of the deadline, and at least 300 ms.

**Test.** `a_query_with_a_short_deadline_leaves_a_replica_that_holds_it`.

**Cost.** A query that takes over half of its deadline on every replica now fails.

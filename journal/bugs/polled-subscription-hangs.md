# A subscription with short waits stayed on a paused replica

**Found by** a model testing the clients and connectors.

**How it showed.** `asyncio.timeout(0.5)` around each wait gave no payment and no error for 40 s.

**Cause.** The silence timer, the deadline and the dials lived in the future that was cancelled.

**Fix.** The silence is state of the connection, the dials are state of `NodeDialer`, and a guard adds each wait to the tail's unserved time. A cancelled query ranks its node last.

**Test.** `a_tail_with_short_waits_leaves_a_silent_replica_and_keeps_its_deadline` and `queries_with_short_waits_leave_a_paused_replica`.

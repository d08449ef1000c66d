# A subscription stayed on a node that was cut off

**Found by** a model testing the clients. With the first HTTP node's region isolated, a Java subscription returned empty lists for 75 s and missed a credit. A node with only the role `http` also stayed ready.

**Cause.** A stalled replica ends a tail after 2 s, but gave the next one the heartbeats of an idle order. Each renewed the client's deadline, and the HTTP node turned it into `progress`.

**Fix.** A replica that has passed no round for 2 s sends `TailWaiting` without progress, which every release counts against its deadline. The HTTP node sends no status code and no `progress` for such frames, so
a stream ends with `unavailable`. A node without another role that detects a cut asks the gateways for the head, and is ready only while they answer.

**Rejected.**
- Refusing new tails at once: while the whole order is stalled, each tail would make 20 handshakes per second.
- Inferring the stall from a connection's age in the client: that fails with deadlines below 2 s, and with buffered heartbeats.
- Summaries for `http` nodes: a new message, which aggregators of 0.4.0 do not send.

**Tests.** `stalled_replica_does_not_present_the_order_as_idle` and `node_keeps_sessions_for_payments_and_reports_that_it_is_cut_off`.

**Cost.** A tail that follows the order now fails after its deadline while the whole order is stalled, since it cannot tell that from a cut. It can be read again.

## What remains

A model testing the fix found two cases; no fix was tried for either.

- With two of three lane nodes paused for 36 s, a following `lanecast tail` exits with 2 (2 of 2 runs), also with a client of 0.4.0. On a cluster of 0.4.0 it waits. Reading again at every such timeout would also hide an
  unreachable archive, which gives the same frames.
- A replica that passes rounds too slowly keeps its tails. With a region's links at 150 kB/s under 600 kB/s of load, a Java subscriber on that region's node had not got a credit after 20 s (3 of 3), while the replica's
  lag was 18 to 20 s and the others' 0. By reading, each frame renews the deadline. The replica knows its lag and could end its tails, but clients must still use it when all replicas lag.

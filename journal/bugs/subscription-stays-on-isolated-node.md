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

**Cost.** [Tails failed while the whole order was stalled](tail-exits-in-stalled-order.md), and [idle shards looked stalled](idle-shard-sends-no-progress.md), until later fixes. It did not cover
[a replica that only lags](subscription-stays-on-lagging-replica.md).

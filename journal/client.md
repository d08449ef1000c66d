# The client pipeline

## Problem

A bank needs one truthful answer per call across retries and gateway failures, and a paused gateway
must cost little more than the failure timeout. The load generator runs 900 such clients, most of
them slow, so the cost per client matters as much as the cost per transaction.

The design choices below were reasoned, not measured against each other. Only the last section has
measurements, all taken on a busy machine.

## Storage of calls

| Option | Problem |
|---|---|
| A map from attempt tag to call, with a payload each | An allocation and a hash per transaction; replaced attempts need clean-up |
| One ring of calls and bytes | One unanswered call holds everything behind it until its deadline: 1 GB at 135,000 tx/s and 30 s |
| **One segment per flush, freed when its last call ends** | One call holds at most about 160 KiB of records |

A segment's batch is the body of its first frame and the source of resends. Deadlines are per
segment and ascend, so they need no heap and `submit` reads no clock. An attempt's tag is the call's
sequence number plus an attempt number in the high bits: a late answer to any attempt finds its
call without a table, and first attempts have short varints.

`submit` takes one uncontended mutex, which lets the handles be `Send`. A channel would need an
allocation or a second copy per transaction.

## When a refusal is true

One sticky flag records that an attempt was given up without a refusal. Counting refusals would let
a late refusal of an `unknown` attempt restore certainty, but a repeated frame would then produce a
false "not recorded". The flag can only err towards `unknown`.

## Failover

- Each call records the gateway of its latest attempt, and the active gateway is a function of the
  connection states. So returning to a preferred gateway resends nothing. With a single "current
  connection", each return would resend everything in flight.
- A suspected connection stays open and is still read, because its answers are often the first. It
  is sent a status request; otherwise a gateway with nothing left to answer would stay suspected.
- A timeout must expire twice, 1 to 20 ms apart. Tokio learns of readable sockets only when it polls
  the OS, so after the client's own stall, reading before checking the timer is not enough.
- A lost connection is replaced after 0.5 to 1 s if the standby works. Otherwise all clients of a
  paused gateway would start TLS handshakes just when they resend.
- Frames alone do not prove that a gateway is useful: one that is cut off from the cluster keeps
  sending them. Hence the 2 s progress timeout. Its weakness is that a nearer gateway is used again
  as soon as it reconnects, so a region whose only gateway is cut off stalls for 2 s repeatedly.
  Overdue calls now use the standby; see [failure scenarios](failure-scenarios.md).

The random scenario test found one bug: backoff entries of finished calls outlived an idle period,
and the next call then produced a timeout in the past.

## Cost

`cargo bench -p lanecast-client --bench pipelines`, 250-byte transactions, mock gateways that answer
at once, system allocator, three runs each, load average 10 to 16. The time includes closing the
connections.

| Clients | tx/s | Flush interval | Cores | Per transaction |
|---|---|---|---|---|
| 1 | 1,000,000 | 1 ms | 0.28 to 0.31 | 0.28 to 0.31 µs |
| 300 | 333,000 | 50 ms | 0.31 to 0.41 | 0.9 to 1.3 µs |
| 300 | 333,000 | 20 ms | 0.51 to 0.73 | 1.6 to 2.2 µs |
| 300 | 333,000 | 10 ms | 0.91 to 0.98 | 2.8 to 3.0 µs |
| 300 | 333,000 | 5 ms and 1 ms | 0.92 to 1.00, saturated | |

The first runs used 1, 5 and 10 ms, showed one core for all three and looked like a busy loop. They
were simply all saturated. `strace` shows about one receive per send and no failed calls. The slope
between 50 and 10 ms is about 25 µs per flush with its answer, three times the 8 µs expected of a
small write and read. At 10 ms, `perf` attributes 39% to `sendto` (which on loopback includes
delivery and waking the gateway), 5% to `recvfrom` and 48% to user space, where no function exceeds
4%. Polling only the connection that woke the task, not both, would save an estimated 5% and was not
built. With many clients, the number of flushes and answer frames sets the cost.

# Monitoring, planned restarts and backups

## How counters leave the roles

Roles are sans-I/O and own their counters. Something has to carry those to an HTTP server on another thread.

| Option | Judgement |
|---|---|
| Atomic counters in a shared registry | Not built: an atomic per transaction, and a dependency in every sans-I/O crate |
| Each event loop publishes a copy a few times a second | The first plan. Six loops would each need a timer and the same code, and liveness a second mechanism. |
| The bus opens a local session and sends the role `Request::Status` | Chosen. No loop changes, an answer proves liveness, and `status`, `/metrics` and `/health/ready` cannot disagree. |

The cost is that a blocked role has no series, except `role_live = 0`. Requests share a sample for 100 ms, so a flood of scrapes
reaches a role ten times a second. What remains per transaction is one increment when a gateway sends its status. It has not been
timed by itself.

A timestamp per attempt would give an exact latency, but grows each waiting attempt from 32 to 40 bytes and adds a bucket search.
The gateway instead keeps one per entry, and records all of its attempts at once. That overstates by up to a round.

A taken metrics port does not stop the node. With the opposite rule, a monitoring agent on the same port costs a lane a voter.

The first readiness rule passed its unit tests, but no lane node ever became ready: only leaders recorded the head. The end-to-end
test found it.

## `status` during a stall

A paused process accepts TCP connections, so the old command waited its whole 2 s for it, and never compared lanes. A shorter fixed
timeout would fail on 1,000 nodes, whose handshakes alone take longer. The wait now ends when answers stop arriving.

One sample cannot show that the head stands still, and comparing lanes with each other misses a stall of all of them. The aggregator's
round clock runs on in both cases, so lags are measured against it.

## SIGTERM

A killed leader in the central region costs a simulated gap of 111 ms, which leaves a rolling restart no margin below 125 ms.
Draining through the cluster file avoids the takeover, but needs two revisions per node on every machine. On SIGTERM the bus instead
shows the node's own roles a cluster file in which it drains. Its peers do not learn of that, so replicas still find out by a timeout
that their source is gone.

`workloads/rolling-restart.toml` at 2,000 tx/s restarted all 15 nodes in 28 s with no violation. The machine was overloaded, so its gaps
are not measurements.

## What a backup can promise

Copying one node at a time looks safe, because a lane recovers from three copies of different ages. Across lanes it is not: one
lane's log states positions that count batches which another lane's copies lack, and that lane would close those rounds with a
skip. This was reasoned, not run. A backup therefore needs all nodes stopped at one time. Starting a cluster from the archive would
lose about a second instead, but needs lane checkpoints and ID indexes to be rebuilt from it; that is not built.

The end-to-end test of the restore takes its backup after the logs are trimmed.

# Checks of 0.3.0 outside CI

All but the benchmarks ran on a machine that was busy with other tests.

| Check | Commit | Result |
|---|---|---|
| [A record of clients' requests](runs/promise-record.md), with the checker of a model that wrote none of the fixes | `7b929a0` | No violation |
| The audit, with the new seeds 21, 22 and 29 | `7b929a0` | All pass |
| Another model's record, with five members and trimmed logs, in runs of up to 16 minutes | `4cd0bdd` | No loss, duplicate or wrong answer. With `failure_timeout_ms = 1000`, one call took 2.34 s, which 24 further faults did not repeat. |
| The audit's cold restore, six times each with seeds 3 and 4 | `f3d9673` | All pass |
| The 75 reproductions of the bugs of 0.2.0 | `c03ecc5` | 72 pass; see below |
| Upgrades from 0.1.0 and 0.2.0 by the changelog's steps | `4cd0bdd` | 20 of 20 cases pass |
| Simulator seeds 200000 to 229999 | `6b82dee` with joint quorums | 3 fail: two on [wrong checks](test-review.md), and one on an [open bug](bug-held-calls-on-half-open-connection.md) |

| Reproduction | Outcome |
|---|---|
| A returned voter's backlog | It passed, but an earlier run had a gap of 2.0 s: [open](bug-lagging-voter-delays-failover.md) |
| An older directory undoes a revocation | The command now refuses, so the script ends in its set-up. Other tests replace it. |
| No critical alert in an outage | It reads only the metrics of the former alerts. The alerts' own test replaces it. |
| Long round trips throttle admission | A set-up error: the script rewrites the cluster file in place while nodes read it. All 52 failed starts of 254 had a parse error. |

The audit failed twice with EIO after a power loss, while other tests ran. A mount namespace that is created meanwhile keeps the shut-down file system, so the remount
returns it. A bare ext4 image shows that with such a namespace, and not without. On a shared machine, run the audit under `unshare -m`.

## Capacity benchmarks

They ran once on an idle machine, with the nodes of `708e53c`. Four of seven pass. No fix was tried for the others.

| Benchmark | Failure |
|---|---|
| `flood_beyond_the_capacity_...` | The others' p99 rose from 61 to 77 ms; the limit is 20%. [Open](bug-flood-raises-latency.md). |
| `tenfold_overload_...` | 4 elections instead of none, and 7,690 of 3.4 million calls `unavailable`. The throughput held. Open. |
| `overload_is_refused_as_busy_...` | 44% of the calls were `busy` instead of over half. The cluster carried 1.5 to 1.8 times its calibrated capacity, so the calibration was too low. The recovery was not checked. |

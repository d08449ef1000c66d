# Checks of 0.3.0 outside CI

All but the benchmarks ran on a machine that was busy with other tests.

| Check | Commit | Result |
|---|---|---|
| [A record of clients' requests](runs/promise-record.md), with the checker of a model that wrote none of the fixes | `5164c65` | No violation. The scenario with five members ended with the EIO below, and [was repeated alone](runs/promise-record-five-members.md). |
| The audit, with the new seeds 41, 42 and 47 | `5164c65` | All pass |
| That model's runs of over 12 minutes, with 256 lanes, and with diverging replicas | `708e53c` | No lost, moved or doubled transaction. Two open bugs: [wrong archived results](bugs/isolated-writer-archives-wrong-results.md), and [an outage](bugs/cut-blocks-bank-outside-home-region.md). |
| Another model's record, with five members and trimmed logs, in runs of up to 16 minutes | `4cd0bdd` | No loss, duplicate or wrong answer. With `failure_timeout_ms = 1000`, one call took 2.34 s, which 24 further faults did not repeat. |
| The audit's restore from the archive, 25 times; its cold restore, 14 times | `708e53c`; `00f2608` | All pass |
| The 75 reproductions of the bugs of 0.2.0, on 2 CPUs each instead of 4 | `5164c65` | 70 pass; see below |
| Upgrades from 0.1.0 and 0.2.0 by the changelog's steps | `708e53c`; `5164c65` | All 20 cases pass; so do the first 19 |
| Simulator seeds 300000 to 329999 | `470ce62` | [One fails](bugs/seed-300553-resumes-late.md) |

The only changes to the product after `5164c65` [check a segment's end](bugs/rebuild-uses-stale-balances.md), and undo [one attempt at a fix](bugs/constant-aggregator-error-stops-sole-member.md).

| Reproduction | Outcome |
|---|---|
| A returned voter's backlog | A gap of 2.35 s: [open](bug-lagging-voter-delays-failover.md) |
| Failovers under overload | A gap of 7.4 s. On 4 CPUs, one of seven runs had 2.4 s, and the others under 0.9 s. So [its fix](bugs/overload-gap-after-pause.md) is incomplete; the cause was not investigated. |
| An older directory undoes a revocation | The command now refuses, so the script ends in its set-up. Other tests replace it. |
| No critical alert in an outage | It reads only the metrics of the former alerts. The alerts' own test replaces it. |
| Long round trips throttle admission | A set-up error; it passed on 4 CPUs. The script rewrites the cluster file in place while nodes read it. In an earlier series, all 52 failed starts of 254 had a parse error. |

The audit failed twice with EIO after a power loss, while other tests ran. A mount namespace that is created meanwhile keeps the shut-down file system, so the remount
returns it. A bare ext4 image shows that with such a namespace, and not without. On a shared machine, run the audit under `unshare -m`.

## Capacity benchmarks

They ran once on an idle machine, with the nodes of `708e53c`. Four of seven pass. No fix was tried for the others.

| Benchmark | Failure |
|---|---|
| `flood_beyond_the_capacity_...` | The others' p99 rose from 61 to 77 ms; the limit is 20%. [Open](bug-flood-raises-latency.md). |
| `tenfold_overload_...` | 4 elections instead of none, and 7,690 of 3.4 million calls `unavailable`. The throughput held. Open. |
| `overload_is_refused_as_busy_...` | 44% of the calls were `busy` instead of over half. The cluster carried 1.5 to 1.8 times its calibrated capacity, so the calibration was too low. The recovery was not checked. |

# Checks of 0.3.0 outside CI

All ran on a machine that was busy with other tests.

| Check | Commit | Result |
|---|---|---|
| [A record of clients' requests](runs/promise-record.md), with the checker of a model that wrote none of the fixes | `7b929a0` | No violation |
| The audit, with the new seeds 21, 22 and 29 | `7b929a0` | All pass |
| The 19 reproductions of the bugs of 0.2.0 in replicas and restores | `7b929a0` | All pass |
| The other 56 | `34acc2b` | 51 pass; see below |
| Upgrades from 0.1.0 and 0.2.0 by the changelog's steps | `408aec2`; `7b929a0` | 21 of 21 cases keep every answer; 2 were repeated whole, and pass |
| Simulator seeds 200000 to 229999 | `6b82dee` with joint quorums | 3 fail: two on [wrong checks](test-review.md), and one on an [open bug](bug-held-calls-on-half-open-connection.md) |

| Reproduction | Outcome |
|---|---|
| A returned voter's backlog | A gap of 2.0 s: [open](bug-lagging-voter-delays-failover.md) |
| A failover under overload | A gap of 2.3 s: [open](bug-overload-gap-after-pause.md) |
| An older directory undoes a revocation | The command now refuses, so the script ends in its set-up. Other tests replace it. |
| No critical alert in an outage | It reads only the metrics of the former alerts. The alerts' own test replaces it. |
| Long round trips throttle admission | One node did not come up, for an unknown reason. A second run, on `7b929a0`, passed. |

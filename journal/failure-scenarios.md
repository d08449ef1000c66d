# Scripted failure scenarios

Random runs reach a given failure only by chance, and do not assert its particular outcome. Each known
way in which replicated logs fail is therefore also a script in `crates/simulator/tests/scenarios/`,
which asserts that the situation arose. `docs/verification.md` lists their files. The 36 default
tests take 3 to 6 s on 6 threads of a busy machine. None found a violation of safety.

## Bug: a gateway that is cut off keeps its clients

**Symptom.** With all roles in one process and that node cut off from the other lane nodes, its bank
got no answer for 2 s, although the other two nodes had taken over after 90 ms.

**Cause.** The gateway still sent frames, and held the attempt for 2 s. The client's only remedy was
its 2 s progress timeout. By the code, it also returns to a nearer gateway as soon as that reconnects,
and a position from any lane resets the timeout, so one unreachable leader would never trigger it.

| Option | Judgement |
|---|---|
| A shorter progress timeout | Not built: it resends everything in each stall, and misses the single unreachable leader |
| Rank a gateway last after a refusal | Not built: one refusal in a takeover would send a region's traffic elsewhere for seconds |
| Resend a call older than 250 ms through the other gateway after `unknown` or `unavailable` | Chosen: it is per call, and ordinary takeovers end sooner. Alone, it did not fix the symptom. |
| The gateway answers `unknown` after 500 ms if the lane has no leader | Chosen too; together they fix it |

**What remained** is in [a later entry](bugs/one-way-link-to-leader.md).

## Bug in the simulator: quadratic time in a stall

Each commit scanned all entries after the last complete round. Two minutes without a majority in 64
lanes had not finished after 10 minutes. The oracle now uses binary search.

## Mistakes in the tests

- The admission limit of a stalled lane is 1,024 batches, not transactions; 1,030 were admitted.
  Gateways now refuse after 2 s of a stall, so the test expects about 200 batches and does not reach
  that limit. Unit tests of `Admission` reach the batch and byte limits, and check their release.
- The background load reuses recent IDs with other payloads, and can win against a probe. That probe
  gets `conflict` and no result, which looked like a stall after the loss of a region. The test
  first accepted `conflict`, which left that probe's result unchecked. Its load now has no conflicts,
  and every probe needs a result.

## A second data fault during a catch-up

A follower restored from a copy becomes a full voter within 240 ms. At each 20 ms of that time, each member
in turn gets an empty disk or its own older copy. In all 72 runs, an acknowledged posting kept its
position or the lane stopped. It stopped in the 32 runs in which another member was hit in the first 120
to 160 ms, also when the leader's disk was intact. A second fault of the same member never stopped it.

## Clauses that had no test

| Clause | Finding |
|---|---|
| Trimming under a real load | Trimming had seemed slow at 200 tx/s. By the code, a segment that is over half batches is sealed only at 256 MiB or 131,072 entries, and a sparser one at 1 MiB; 200 tx/s is near that boundary. That rate was not measured again. At 24 MB/s, IDs and tails are right. A segment was removed 22 to 31 s after its sealing (one node, sampled every 3 s), where `docs/retention.md` had allowed 20 s. |
| Damage to the manifest or a checkpoint; damage on the only possible successor | No fault. Wrong guess: that an untrimmed log is always replayed after damage to its manifest. Replay needs the unpacked segments, so a node with a packed one rejoins. `docs/storage.md` had omitted that. |
| Old records after the end of a log, in a whole node | It rejoins unaided. On a majority at once this would stop the lane; no segment is ever reused. |
| A replica loses power at each chunk of a download | One restore suffices |
| A leaf or root aggregator is down for two minutes | At most two rounds more |
| A wrong clock on a node without lanes | The worst case is a gateway's stopped clock: 480 ms to a result instead of 48 |

## Review of changes to existing tests

Every change to an existing test from `f79fc74` to `7f85eb5`, and the last two in the table, was reviewed independently of its author.
The changes after `5471186` were reviewed by reading only.

| Change | Verdict | Consequence |
|---|---|---|
| `be330b5`: the simulator's default topology had no idle ticks | **Loosened**: no fault scenario ran with the product's default | The default is the product's again. CI also runs the scenarios with the feature `no-idle-ticks`. |
| `6278b61`: overload limited by bandwidth instead of one CPU | **Loosened**: the new tests have tighter bounds, but another bottleneck, and the old ones still failed | `capacity_benchmark.rs` is back with its bounds, next to the new tests |
| `9a0285c`: a half-speed clock was left out of a new test | **Hid a fault** | Clocks are [calibrated](round-timing.md). The case is in, and the tolerance for drift fell from 8 to 1 ms. |
| `077a90c`, `4743f96`: pauses of 29 instead of 33 ms, growing in pairs | **Loosened**: "just under the timeout" moved with the timeout, and nothing tested the old pauses | Both old sequences run again with their 200 ms bound. They may cause takeovers, as the shorter timeout intends. |
| `077a90c`: a regression test sets `failure_timeout_ms = 40` | As strict: that was its value before | |
| `161279b`: 30 power losses instead of 12 | As strict: the first 12 are the same. The failed assertion was of coverage, not of the product. | |
| `4ce54aa`: pending transactions instead of batches, in the same range | As strict: transactions are what the limit admits | |
| `7e10aa0`: `Stalled` instead of `Busy` in three tests | As strict: each still demands one exact refusal | |
| `9aca5dd`: the client's expected timeouts; `f0aa23e`: its send times | As strict: exact values of a changed rule | |
| `4120582`: one sector per tick, from the second tick and for three steps | Slightly looser: the second tick's size is no longer checked. It is no fault test. | |
| `2439cf6`, `2cfd22a`, `e3ad8d4`, `e5c5a0b`, `86b429f`, `ce7d60d`, `71d8272`, `add072f` | As strict or stricter: renamed interfaces, added cases | |
| `6cd2007`: the model follows the new check of a copied disk | As strict: no property changed, and a second disk fault was added | |
| `a852f3f`: the drift and clock-step tests compare with the same 4 s of a healthy run, instead of their own first second | As strict in what a fault may add: 20 and 140 ms. The absolute limits rose with the baseline, which now has idle ticks. | |
| `a852f3f`: a returning leader may stall the order for one tick plus 17 ms | As strict without idle ticks (25 ms), which CI runs. With them the limit is 41 ms. | |
| `a852f3f`: the pause tests compare the term once, at the end | As strict: terms never fall | |
| `b91c210`: the throttle's unit test expects 150 attempts instead of 400, and 1,100 more positions before the limit ends | As strict: exact values of a gain of 1.5 instead of 4. The stall and overload tests keep their bounds. | |
| `334ba02`: `power_loss_at_any_write_changes_no_state_position_or_result` replaces the crash test of the result log | Stricter in its faults: torn writes remain, and power losses and snapshot writes are added. Slightly looser in its comparison, which omits `head_position`, `state_machine`, `differing_peers` and `halt_reason`. | Restored: it compares the whole status except `snapshots` |
| `334ba02`: the result log's read-back test | **Loosened**: it no longer limits the index to 4 entries or asserts its size. The log has 41 blocks, so it never reaches `INDEX_LENGTH_MAX`. | Restored: `index_stays_bounded_and_results_survive_its_eviction` reaches the limit |
| `334ba02`: a damaged result block is missing instead of an error; a replica may stop on an injected I/O error in random runs | As strict: no wrong result is accepted, and the error is the one that lane nodes may stop on | |
| `9ba42f1`, `937f5ec`: in random runs, a node counts as lost until its scrub and its copy of IDs have ended | **Loosened** in coverage: these nodes use up the budget of data faults for longer. A majority that loses data may stop the order, but safety is not tested there either. | Two scripted scenarios wipe a disk during a scrub and during an ID copy, with one seed each. No acknowledged position changes. The lane recovers in the copy scenario and answers no retry in the scrub scenario. |
| `9ba42f1`: the liveness phase first waits until all damage is found | **Loosened**: such a run has 10 s for the scrub and then 10 s to converge, instead of 10 s in all | Restored: one deadline for both |
| `9ba42f1`: `damaged_or_missing_index_file_is_rebuilt` replaces the index file's test; the fuzz target `wal_cold_files` takes over index files | As strict: five kinds of damage instead of one, and the read must now succeed. The damage precedes the open instead of following it. | |
| `06a9e7a`: `corruption.rs` damages the open segment instead of the first, and a transaction in every file that holds it | As strict. The index file's test is stricter: it demands the log line of the rebuild. | |
| `cbca727`: the liveness phase does not demand delivery of a call whose ID has expired | As strict for other IDs. Only the quarter of the runs with expiry is affected, and an oracle checks that each `too_old` verdict is below the horizon. | |
| `afaa0c0`: a retry of an expired ID is repeated up to 3 times until it is `too_old` | **Loosened**: the first retry had to be `too_old`. Any status is now repeated, although only `unknown` is justified. Stricter for an ID that expires during the retry, which was unchecked. | Restored: only `unknown` is repeated |
| `0613105`: the archive's cluster tests start with 20 tx/s until the logs are trimmed | Stricter: the writer is still killed at 3,000 tx/s, and the logs are now certainly trimmed | |
| `0613105`: the cluster test of discarded history | **Loosened**: 20 tx/s with 200-byte memos instead of 3,000 tx/s with 8,000. No tail runs during the load, the replicas restart first, and the test passes without reading if the earliest position is the end. | Restored: it reads at least one transaction, and compares each with its call. `ids_and_tails_outlive_the_trimming_of_full_segments_under_load` runs tails during trimming, at the original load. |
| `95ccefc`: the archive's reported failure must clear within 2 s instead of at once | Looser in time; stricter in covering every replica instead of one | |
| `daa9223`, `937f5ec`: the checker and the disk oracle accept a log that continues a snapshot or a checkpoint | As strict: a gap after the start is still a violation, and the oracle compares each checkpoint with the committed log | |
| `7d22387`, `c629b74`, `747492b`, `f6b234a`, `44320fa`, `7663200`, and the rest of `cbca727`, `334ba02`, `95ccefc` and `937f5ec` | As strict or stricter: changed interfaces and formats, added faults and checks | Each seed now draws a different run |
| `88ffc44`: the model's `five_random_old_disk` runs 2,000,000 steps instead of 500,000 | Stricter for safety: the seed, faults and properties are the same, and each is checked for four times as long. What had failed was coverage (a skip never beat a batch), and that is still required. It shows that the search reaches this race only rarely. | `docs/verification.md` has the new count |
| `b8e8990`: a random run's last tail first waits for the replica's backfill of results | The old check was wrong: it failed about 1 seed in 3,000 on a documented `Unavailable`. After the wait, any refusal still fails. **Loosened** in time: the backfill had to be complete at convergence, and then got 30 s more. | Tightened: the wait is at most one reply timeout (500 ms) per replica plus 1 s, within the tail's 30 s |

The changes from `389a562` to `d1f9f5b` were reviewed in the same way, by reading.

| Change | Verdict | Consequence |
|---|---|---|
| `c3df717` and the moves before it: the oracle's majority counts every node that was ever a member | **Loosened**: after two moves, two former members could stand for a majority | Restored: at least half of the voters in force at the entry must hold it too |
| The cluster tests' raw session ignores an `Unavailable` error, where it panicked | **Loosened** for every test that uses it | Restored: the session must end after that error |
| The trimming oracle demands the regions of the revision with the fewest | As strict without revisions. A node may run with any revision. | |
| Random runs count former members against a lane's budget of data faults, and draw moves and drains | As strict without moves. Runs with moves get fewer data faults than the lanes tolerate. | Each seed draws a different run |
| The liveness phase also waits for moves; a node whose members are all retired counts as checked | As strict: one deadline still covers scrubs, moves and convergence | |
| The client's two tests of the head against mock lane nodes are replaced by one against a mock gateway | As strict with the new scenarios of a deposed leader and a lagging gateway, and an oracle that bounds every head | |
| `0f72ff0`: traces of local replicas beyond nine are hashed | As strict: each hashed block is compared with the order. It names a block instead of a position. | |
| The tail limit's test uses 1,024 instead of 64; two workload keys are no longer refused | As strict: exact values of a changed limit, and features that now exist | |
| The rest | Changed interfaces, added checks | |

With idle ticks, two scenarios failed. The drift test compared the first second,
in which no cluster is idle, with later ones. It now compares with the same seconds of a run without the fault,
and keeps its 20 ms. It then still found 96 ms against 72: a planned idle tick did not move when the round clock
jumped forward. It moves now, and 8 seeds give at most 83 ms. The test of a returning leader allowed a 25 ms stall, while an idle tick lasts 24 ms. It now
allows one tick plus 17 ms, which is the same bound without idle ticks.

With the default restored, the stall test then exposed an [overshoot of the client's throttle](overload.md), which was fixed.
In seed 501, a backlog of expired IDs earned no credit and left at 80 per second. Permanent refusals now earn credit.

On a busy machine, `lane_without_a_majority_refuses_promptly_and_recovers` failed in 3 of 4 runs: some calls of the
stopped lanes ended as `busy` instead of `unavailable`. In the run that was traced, one client's throttle refused 9 calls
2.01 to 2.03 s after the fault. Wrong guess: ending the throttle after 750 ms instead of 1 s still failed in 1 of 3 runs.
Reporting a leader's `busy` as a stall did not cure it either. The throttle now stops covering first attempts at the first
`unavailable`, in a client that does not retry; doing so in all clients failed the simulated stall test.

It failed so again on a loaded machine, for 16 of 13,789 calls. A leader whose followers were late may take 5 s to resign, and until then its lane is
refused as stalled, like the others. The test now waits for the resignations, and requires `unavailable` from then or from 2 s on, whichever is later.

The CPU-limited runs fail on a busy machine. Both [passed their one run](overload.md#on-one-cpu) on an idle one:

```sh
cargo test -p lanecast --test cluster -- --ignored capacity_benchmark --nocapture
```

# Review of attempt checksums, the client's clock, sole voters and the upgrade's state machine

By a model that wrote none of them. Processes ran on 4 busy CPUs over loopback, without injected latency. Each fault was also applied to an earlier build, to show that the check detects the bug.

## Bit flips in gateways

Three `lanecast submit` processes sent about 10,000 transfers per second in total, of which the ledger rejected half. Bits were flipped through `/proc/PID/mem` of a stopped gateway.
Each answer was compared with the exported order, and each ordered transaction with its input.

| Flipped | Before | With [the checksums](attempt-checksums.md) |
|---|---|---|
| Every copy of every ID or memo, 0.1 to 1 ms after a pause | 180 changed transactions in 130 stops | None in 537 stops (2.1 million transactions) |
| Positions near the head | 2 wrong results in 250 flips | None in 237 flips; 12 gateways stopped |
| The same, with the client of 0.3.0 | Not run | None in 225 flips; 8 gateways stopped |

Stops at random times changed no transaction even before the fix (133 stops). A preceding pause fills the sockets, so that the next stop often falls between decryption and the first checksum.
One of a first pair of such runs, one per build, changed 120 transactions, but its output did not name the build. The table has the five labelled runs that followed.

### CPU cost

Cores at 150,000 tx/s, in three alternating runs of `lanecast bench` on a heavily loaded machine. Both release builds lack LTO; the later one also has the client's clock.

| | Before | After |
|---|--:|--:|
| The load's clients | 0.262, 0.272, 0.272 | 0.332, 0.317, 0.310 |
| The gateways' event loops | 0.362, 0.391, 0.388 | 0.401, 0.393, 0.376 |

The clients need about 19% more, or 0.3 µs per transaction; `perf` attributes about 30% of that to XXH3. The gateways' difference is within the noise. A build with LTO, and the peak rate, were not compared.

## Suspended leader

A preloaded library subtracted the length of a `SIGSTOP` from both clocks of one lane node, which also ran a gateway and the HTTP API. It has to replace the vDSO's `clock_gettime`: `rustix` bypasses libc.
The node's `timerfd` then expires early, so it polls more often than a real one. Native, 0.3.0 and HTTP clients submitted throughout; the lane nodes had three host addresses.

| Stop | Other lane nodes during it | Largest time from a commit time to its submission |
|--:|---|--:|
| 4 s | Both paused, before [the fix](client-clock.md) | 4.0 s |
| 4 s; 2.3 s; 1.8 s | Both paused | 0.01 s; 0.01 s; 0.02 s |
| 4 s | Running; one killed; one killed and one paused | 0 s; 0.59 s; 0 s |
| 1.8 s; 1.6 s | One killed and one paused | **1.8 s; 1.61 s** |

The last row exceeded the documented 1 s. The client's clock causes the hold, but a peer confirms any time within 2 s, and the killed peer's stale sample keeps the median early. The guarantees now state 2 s, as for other clock faults.
Requiring 1 s of the peer was rejected: a single remote peer that is 1 to 2 s ahead could then block the HTTP API indefinitely. All early times were of native clients, so the runs show no failure of the other two before the fix.

## Sole voter

Under load, one of six lanes lost two disks and was recovered with `lane recover`. While its two empty members were paused, 39 of 60 new transactions were acknowledged before the fix, and none after it.
The order resumed 0.2 s after one member did, and survived a kill of the recovered member. All 658 acknowledged positions were in the final order.

## State machine in an upgrade

Clusters of each of the three releases, without an archive, were killed and started with an edited `settings.state_machine`. Lane nodes, and replicas with a snapshot, refused.
**A replica without a snapshot started, bound itself to the edited name, and then refused the corrected file.** Any replica directory now counts as data. Afterwards all three releases returned their original results.

## Changed tests

| Change | Verdict |
|---|---|
| The client core's harness, `gateway/tests/results.rs`, the fuzz check, the simulator's oracle and capacity model | As strict or stricter: they match both message variants, and verify checksums |
| The mock cluster converts `CheckedSubmit`, and answers without checksums | Accepted. The process tests and `damaged_answers_are_discarded_and_their_calls_resent` cover the checked path. |
| Two `should_panic` of `commit_times.rs` removed; random runs stop both clocks under any fault | Stricter |
| The two tests of the confirmation's cost use clients without a clock | As strict: same limits, and only those clients are held |
| `change_of_the_primary_state_machine_...` states the previous name | As strict: the refusal is asserted before that |
| `restored_cluster_acknowledges_nothing_...` | Stricter: it now requires the order to resume. Its first version restarted an unrestored node with its old data, and failed; the node is now emptied. |
| `assert_only_voter_admits_nothing` also accepts `stalled` | Accepted: the order no longer advances there. It may not reach the leader's own refusal, which the simulator's log oracle still checks after a restore. |

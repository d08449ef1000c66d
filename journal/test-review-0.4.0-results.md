# Review of confirmed results, the fixed state machine and summary checksums

By a model that wrote none of them. Processes ran on 4 busy CPUs over loopback, without injected latency, in the dev profile.

## Runs

Three banks submitted about 4,000 transfers per second with retries, and read balances, statements and tails. A model of the ledger checked each answer against the final order.
Bits were flipped through `/proc/PID/mem` of a stopped process. The figures are from before the fixes.

| Fault | Answers | Finding |
|---|---|---|
| 12 kills or pauses of one of three replicas, or of a region | 154,250 | All right; the slowest took 0.82 s |
| 9 damages of a replica's IDs, memos or ledger rows, with none, one or both peers paused | 111,340 | One wrong tail row. [Seven such cases are fixed](damaged-answers.md). |
| 466 flips in a root aggregator, of positions and of random nonzero bytes | 147,530 | All right; it crashed or stopped 4 times |
| 140 flips of positions in a gateway | 87,750 | Two wrong answers. The one that was examined was a cached rejection, which [is fixed](damaged-answers.md). |
| 133 damages of a gateway, each of 200 IDs or memos | 284,740 | One run of three ordered 11 changed transactions. Not located; the likely cause is a stop between decryption and the first checksum, which only a client's checksum would cover. |

After the fixes, 11 damages of a replica changed none of 133,670 answers, 1,572 reads and 149,426 tail rows. 224 flips of positions in a gateway still gave one of 140,810 answers the wrong result
with the right position. The likely cause is the position of an attempt in `ResultTracker::waiters`, which has no checksum. [Both gateway findings are fixed](attempt-checksums.md).

## Other faults found

- `init` accepted one or two replicas, and three with two in one region; `node remove` led to the same. One failure then stopped all results. Both now refuse. `drain` only moves leaders.
- A replica that withheld results was ready, and no alert named it.
- An edit of `settings.state_machine` after one start of this release is refused by every node, on data of all three releases, and the result is kept. An edit in the upgrade itself is refused only on data of 0.3.0 with a
  revision above 0. Otherwise `overdraft_limit_exceeded` became `operator_required`. This stays open (`reproductions/clients/upgrade_changes_state_machine.py`): that data does not record the name.

## Changed tests

| Change | Verdict |
|---|---|
| The latency bench has 6 replicas instead of 3 | Accepted. Only one assertion reads results, 6 is the default of `init`, and no design that waits for a second replica can meet 73 ms in west with 3. The new test bounds that case by about 70, 69 and 96 ms. The deployment example has 3, and pays it. |
| `persistent_fault.rs` needs no result from one of several replicas | Right by the new promise, but it lost more than it shows: three topologies in four are drawn with two replicas, so most runs check no result after a replica's loss. `loss_of_one_replica_or_region_delays_no_result_by_two_seconds` adds 45 cases with 3, 4 and 6. |
| The replacement of seed 300553 | Accepted: the same 2 s, predicate and trigger, and no dependence on a seed. Its second donor is needed, since a donor without a peer is not asked. It fails with the fix reverted. |
| `order_view.rs` | As strict. The wrong root's own checksum is consistent, so only the lanes' checksum passes the test. |
| `acknowledgement-before-complete-round.patch` | Accepted by reading |
| `is_serving`, `unconfirmed_copy_...`, `unconfirmed_snapshot_is_not_served_from`, `copies_serve_...`, `old_results_come_...`, `slow_writer_...` | As strict or stricter |
| `tie_ends_...` | Weaker by the new promise; it still requires that the tie ends |

# Review of the base snapshots' tests

A model that did not write [the mechanism](base-snapshots.md) checked it.

## Changed and deleted tests

| Old test | Verdict on the replacement |
|---|---|
| `copies_of_equal_length_...`, `replica_is_ready_without_a_result_block_...` | As strict: the expected failures pass with their assertions |
| `gap_after_a_damaged_account_block_is_rebuilt`, `gap_after_a_damaged_and_trimmed_segment_is_rebuilt` | Same assertions. Their base is exactly at the gap; `gap_is_rebuilt_from_an_earlier_snapshot_if_the_nearest_is_damaged` covers an earlier one. |
| `first_retained_entry_is_readable_after_a_trim` | Another promise, which the docs state: all of `log_retention_s` is readable, not all that a lane has. The test bounds the cursor's age on both sides. |
| `correct_history_after_the_last_snapshot_round_is_kept` | As strict for two copies, where no trim passes the snapshot. With three, the peers have the positions, which the process test below checks. |
| `stopped_statement_replica_does_not_block_trimming_for_a_pending_gap` | The wait is now intended after the base. The old expectation stays for a gap before it, with two and three copies. |
| `trimming_waits_...` (two), `cursor_at_the_trim_limit_...`, `pending_gap_blocks_trimming_only_while_...` | As strict or stricter: each asserts the wait and the later progress |
| `silent_replica_without_statements_...`, `pending_end_omits_a_gap_...` | Safer, and less available: a silent replica without statements now delays the verification of a gap after the base. Both sides are asserted. |
| `gap_is_pending_while_only_a_silent_peer_may_have_its_results` | Its `verify_positions` term would also hold for unconfirmed positions, but `is_backfill_pending` is now asserted from the first attempt |
| `only_statement_replica_rebuilds_...`, `statements_that_were_indexed_while_all_peers_were_down_...` | As strict: the added peer is no source, and the statements are compared with their balances |

## Faults on real processes

`reproductions/operations/statement_replicas_fail_in_turn.py` submits about 2,000 transfers per second, of which some overdraw. It checks each result, and each statement
and lookup that a concurrent reader gets, against a model of the ledger. After each fault it reads from every replica alone.

| Run, on a busy machine and before the fixes below | Outcome |
|---|---|
| Three copies; all 12 faults: kill, pause, kill of all, damage, crossed damage, deletion, damaged snapshots, wipe, wipe and deletion beside an outage, `node replace`, `node remove` | 208,800 results and their statements right on every replica |
| Two copies, on ext4 images with a real power loss, and a trim after each fault; the first 10 faults | Each recovered, through position 796,702. The run's own time limit then ended it, before the final full read. |
| Clusters that 0.1.0, 0.2.0 and 0.3.0 had trimmed: upgrade, trim, wipe of each replica in turn, trim | The same 20,000 results, and for the last two the same 27,414 statement entries |

The script reads results after each fault, which repairs them. The losses below appeared only without such reads.

## Findings

| Doubt | Outcome |
|---|---|
| Old results | Never read again, so two single faults in turn or a `node remove` lost them. [Fixed](result-scrub.md). |
| `node remove` beside a lost block | By reading: a block is lost only once the removed replica has said so too. The loss was beside a block that nobody had found damaged. |
| `Trimming waits` was absent if a region's fifth replica ran without its first four | Fixed. The line also appears during a repair before the base, as the docs now say. |
| A stopped replica's report still counts | By reading: it covers one candidate, and equals the loss of that disk just after the trim |
| An excused gap after the verified position | Not reached with one fault at a time. It needs the gap and unusable snapshots on all replicas with statements. |
| The read-back comes from the page cache | Unchanged and not tested |

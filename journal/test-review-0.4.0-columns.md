# Review of columns, replica kinds, sources and admission

A model that had written none of it tested [columns](columns.md) and [replica kinds](replica-kinds.md) on real processes, and read the tests that changed with them,
with the [choice of sources](pull-from-any-holder.md) and with [admission](queue-delay-admission.md). The binary preceded those two changes, so **these runs say nothing about them**.

## What was tried

Three clusters ran side by side, once each, on four CPUs of a busy machine. Each had one region, 3 lane nodes, 4 lanes, and 2 full and 4 apply-only replicas without traces.
The current client and that of 0.3.0 submitted transfers with memos of 0 to 32,743 bytes, random or repetitive. Both also followed a tail, and made exports, statements, lookups and balance queries.
The overdraft limit refused about a quarter of the transfers, so results depend on the order. A script compared every answer with the submitted rows and a serial ledger. It is not in the repository.

The faults, in order: both full replicas killed for 15 s; a replica made full; an apply-only and a full replica wiped; another made full; a lane node killed; one replica of each kind
paused for 2 s; a third made full; the last apply-only replica killed.

| Cluster | Positions | Answers while no full replica ran | Wrong or missing |
|---|--:|--:|--:|
| `discard`, two replicas with statements | 39,489 | 18,068 | 0 |
| `discard`, no statements | 38,886 | 17,768 | 0 |
| `archive`, with 3,026 transfers written by 0.3.0; four replicas became apply-only in the upgrade, one of them wiped | 41,013 | 14,452 | 0 |

All six live tails delivered every position once, the replicas ended with equal hashes, and `verify` gave the same hashes. No node logged an error. Some exports and statements failed after their timeout of 4 s
because no full replica accepted a connection. The 0.3.0 client then adds that the replicas have only the history from some position, which is the apply-only replicas' 2^64 − 1; the current client omits that.

Two exports of the current client in the second cluster ended with `the range is incomplete: the order ends before position N`. The script asks for position 1 until it has an answer,
which probably explains them, but it did not record N or the time.

## Not covered

- **Trimming.** No lane trimmed in these runs: the load was too dense for sparse segments, and too small to fill one. Only the authors' two tests in `apply_only.rs` cover it, and neither was repeated here.
- **Malformed payloads on both kinds.** `both_kinds_give_edge_payloads_the_reference_results` compiles, but has never run. By reading, the five layouts of `PAYLOAD_SPLIT` equal what `Operation::decode` consumes, and a shorter payload is passed whole.
- A full replica that becomes apply-only under load; it did so only across the upgrade's full stop. Several regions, partitions, power loss, and data of 0.1.0 and 0.2.0.

## Found by reading

| Finding | State |
|---|---|
| `docs/operations.md` said that tails wait while no full replica is current. With `discard` and no statements the lanes trim past them, as `lanes_discard_history_without_full_replicas` asserts. | The page says so now. |
| `select_sample` now takes the peer at index (n − 1) / 2 of n, which is the smallest majority that includes the replica. That differs from before only for 3 and 5 answering peers. | Correct |
| That change keeps two equally faulty peers from halting a correct replica only among 6. Among 4 or 5, the replica and those two are a majority, so it still halts if the correct peers stay behind for four requests. Among 6 or 7 the outcome can be a tie, which suspends it until they catch up. | Not run. The docs promise this only for one faulty peer. |

## Changed tests

| Test | Verdict |
|---|---|
| `scenarios/compression.rs` | As strict: it subtracts the exact overhead of columns, and also asserts that nothing is compressed with the setting off. |
| Unit tests of `compression.rs`, `stored_batch.rs` and `audit.rs`; `statements/support.rs`; `fuzz-checks` | As strict, or stricter |
| The oracle's `check_applied_batch` | Omits IDs and memos only where the replica reports that it has none. Archived batches are compared whole. It trusts `is_whole`, so a traced full replica that wrongly reported `false` would pass this check. |
| Random runs | Tails and archive faults choose full replicas, which were all replicas before. Restarts still choose among all. |
| `VersionedLedger` | As strict: every control record has the operator's ID and the tag 0xff. |
| Five `should_panic` removed in `failover.rs`, `sources.rs` and `admission.rs` | Stricter, with the same bounds. The 40 seeds of saturated links moved to CI's ignored simulator stage. |
| `ScriptedSource`, `list_flood_windows`, `forwarder_is_silent_within_the_recovery_time…` | Same assertions. A scripted probe states what that source holds. |
| `backlog_leaves_a_slow_parent_only_for_a_much_faster_forwarder` | Deleted with its function. Only scenarios cover the behaviour; none replaces its four exact choices. |
| `estimate_rises_again_during_a_backlog_only_if_the_throughput_has_changed` | Deleted with its mechanism. **The replacement is weaker**: the old test bounded the estimate behind a standing queue for 75 s, and the new one accepts a standing queue as the base after 2.25 s. That drains prevent this is tested only by scenarios. |
| The regression test of a former member's stall | It is three fixed seeds, and asserts no coverage, so the next change of the random stream can silently end its effect. |

A process test of edge payloads on both kinds compiles, but has never run: `git show dd836014:journal/patches/edge-payloads.patch | git am -3`.

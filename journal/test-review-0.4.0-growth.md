# Review of the tests that changed with holds, dated IDs, shards and checkpoints

A model-made review of `9aa249ba..c75f344e`, by reading only. No test was run.

## Changed tests

| Change | Verdict | Reason |
|---|---|---|
| `higher_limit_ends_the_reads_of_the_disk_filters` | **Weaker** | It bounds the reads only after the background work, not directly after the start. A higher limit no longer drops the disk filters, so that assertion is gone. No test asserts their remaining removal, once no run is covered. |
| `audit/faults/archive_restore.py` writes a checkpoint | **Weaker** | No audit restores an archive without a checkpoint any more. Only cluster tests do. Run both variants. |
| The ledger's fuzz checks use rule version 2 | **Weaker** | They no longer apply payloads under version 1, which released clusters and their replays use. Let the input select the version. `schedule.rs` and the statements' generated orders also moved to version 2. |
| `merge.rs` needs no whole trace if all banks subscribe | **Slightly weaker** | The subscriptions cover the banks' postings. For the operator's transactions before a snapshot, only the count is then compared. |
| The expected failure in `sources.rs` tries 12 seeds | Accepted | It shows the known issue in any seed instead of seed 1. The limits are unchanged, another panic still fails it, and a fix must pass all 12. |
| The scenarios `latency`, `expiry`, `apply_only`, `archive/faults`; `id_backfill/tests.rs` | As strict | New tests, renames and signatures |
| The oracle and the random runs | As strict | Undated IDs and whole tails have the same checks. Dates and shards add more. Expiry is now in 42% of the seeds instead of 25%. |
| `.ci/` | As strict | The same tests, and Java. `root_tests` has fewer CPUs per test. |
| `rolling_upgrade.rs`, `changes.patch` | As strict | The next rule version is 3, with the same rule. |
| Cluster `apply_only.rs`, `cluster.rs`, `init.rs` | As strict | An apply-only replica may now keep statements. A refusal of `tail_shard` replaces that refusal. |
| `client_commands.rs`, `endpoints.rs`, `formats.rs`, `rules.rs` | As strict | They still compare whole values. The released queries and the account limit of version 1 are still checked. |
| `doc_examples.rs`, `restart.rs`, `monitoring.rs`, `statements.rs`, `report/subscribers.rs`, the other changed assertions | As strict | Moved code, renames and more cases |
| Two samples of `node-3.txt` | Accepted | New fields in the unreleased wire version 3 |

Since then, the fuzz checks and `schedule.rs` run under both rule versions, and the statements' orders without holds under version 1. `higher_limit_…` bounds the reads directly after the start and after one step per partition,
and `disk_filter_is_removed_once_it_covers_no_run` is new.

## Statements in the load of a checkpoint (`90d18e8a`)

The load no longer deletes the only copy of a pruned statement: it replaces the segments only if every checkpoint has statements, and only after it has read and synced those.
These cases remained. All were [reproduced and fixed](archive-checkpoints.md#a-replicas-own-statements) later.

| Case | Effect |
|---|---|
| The replica keeps its segments, and their file `confirmed` is missing, damaged or behind | The index opens at position 0 and quarantines all unconfirmed positions. The files stay, but are never served. If that history is pruned and no peer has it, those statements are unavailable. |
| The replica keeps its segments, and they end before the archive's start | It imports no statements, even from the checkpoints that have them. Only a peer can fill the gap. |
| The load deletes segments after the checkpoint, and a later checkpoint without statements becomes the archive's start before they are rebuilt | They are lost unless a peer has them. `prune` could refuse such a checkpoint while the cluster file has statements. |

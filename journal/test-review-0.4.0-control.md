# Review of control records and rule versions

A model that had not written [the mechanism](control-records.md) reviewed it, after its rebase on result confirmation, base snapshots, the scrub and the checked submissions.
The ledger has one rule version, so the cases use the [test's next release](cluster-version.md), whose version 2 rejects transfers above 800.

## What was tried

| Doubt | Case, on real processes unless stated | Outcome |
|---|---|---|
| Released clients on a tail with a record | The binaries of 0.2.0 and 0.3.0: `tail`, and `export` as CSV and JSON Lines. With 0.3.0 also live tails of the operator and a bank across the activation, a retry, and a statement. | Records show as `unknown_result`, the bank sees none, and the retry keeps its result from version 1. |
| The position of the change | 187,000 calls across the activation, each against a serial reference with both rules | Equal |
| Rebuilt results and statements | All replicas lose their statements and have damaged results: from position 0 with an archive, and from a snapshot of version 2 without | Equal to those before. Both are tests now. |
| A rolled-back replica | With its own newer snapshot, and emptied | It exits and keeps its files; emptied, it gets no link. |
| A replica that checks its epoch | Scenario | **It reported the version of a state that may be discarded,** so `finalize` could return before a repeated activation had its position. It now answers that it is unavailable. |
| Visibility under a later version | Read | The ledger's does not depend on a version. The requirement was missing from the documents, and is there now. |
| A record's commit time | Read | No client clock confirms it, so a suspended leader can give it an early one. Commit times still never decrease. Documented. |

A wrong guess: damaging every block of results does not make a replica recompute them while it has an archive, from which readers get old results. The test needs a scrub to find the damage.

Not changed: the checker, the benchmark and the audit do not know records, and none of their runs has one. The statement indexer has its own copy of the posting rules, so a version that changes what a
successful operation posts must change the indexer too.

## Changed tests

| Change | Verdict |
|---|---|
| `verify_order` expects `control_record` at a record | As strict: only an ID of 65 bytes qualifies, which a test shows that no client can submit. |
| The text of `Snapshot` in `client-2.txt` | The bytes are unchanged. |
| The simulator runs `VersionedLedger` | As strict: it is the ledger at version 1, and the oracle checks each result under its position's version. |
| Signatures in three test helpers | No assertion changed. |

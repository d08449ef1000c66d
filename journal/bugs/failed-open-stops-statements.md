# One failed read stopped the statements until the next restart

- **Found by** a model reading the code; a model testing the operator's procedures showed it with one injected `ENOMEM`.
- **Symptom.** The replica stayed not ready, and indexed nothing while its snapshots let the lanes trim. With one statement replica, that time was lost.
- **Cause.** The indexer recorded the failure and dropped all batches. A failed quarantine was never completed either, so a later start could serve those files.
- **Fix.** The indexer repeats an open or a quarantine until it succeeds, and all later tasks wait: batches and snapshots, and [at first](failed-open-blocks-event-loop.md) the installation of a peer's snapshot. Statement queries are refused meanwhile.
- **Rejected.** Indexing in memory during the failure. A snapshot would then complete above files that are yet to be quarantined.
- **Tests.** `failed_open_is_repeated_and_loses_no_statements` and `quarantine_that_fails_midway_is_completed`.
- **Cost.** A permanent failure stops that replica's apply after 384 MiB of batches.

# A diverged writer without peers archives wrong results

Closed by [the confirmation of results](../result-confirmation.md).

- **Found by** a model that recorded clients' requests, in one run.
- **Symptom.** Replicas with a flipped memory bit were cut off from their peers. After their repair, tails showed 60 posted transfers as `account_not_owned`, and `verify` failed.
  Retries and lookups were right.
- **Cause.** A segment waits for a comparison, which ends after 1 s without the silent peers. The writer's own vote is then a majority. Segments never change, and tails
  take the results of archived positions from them.
- **Tests.** `diverged_writer_with_silent_peers_archives_no_wrong_result` is an expected failure. Its control, `diverged_writer_with_answering_peers_archives_no_wrong_result`, passes.

## The attempt

With more than two replicas in the cluster file, a segment ended at or before `Standing::confirmed_position`, up to which a peer has had the same hashes. That is one line,
changes no format, and no wrong result was archived in the test. The table has the archive's end after 10 s and 6,000 positions, in the scenarios of `replica-core`.

| Primary replicas | Of those, stopped | Replicas of another state machine | Without the change | With it |
|---|---|---|---|---|
| 1 | 0 | 0 | 5,401 | 5,401 |
| 2 | 1 | 0 | 4,801 | 4,801 |
| 3 | 1 | 0 | 5,401 | 5,401 |
| 3 | 2, as when a region has both | 0 | 4,801 | No segment |
| 2 | 1 | 1 | 4,801 | No segment |
| 1 | 0 | 2 | 5,401 | No segment |

It was rejected: the backup and trimming stop after one fault or none, while the bug needs two. The cluster file does not say which state machine a replica runs, so a writer cannot
tell whether a silent peer could confirm it. A copy of the writer's own diverged state also advances `confirmed_position`.

## Not tried

- Wait only if independent peers in two regions have agreed before. That needs stored state to survive a restart, and still stops the backup while two of three replicas are down.
- Let tails prefer the replica's result log. `verify` would still fail, and a replay of the archive would still halt.

# A rolling restart deleted statements

Closed by [trimming to a base snapshot](../base-snapshots.md).

- **Found by** a model testing replicas. A model testing the core found the opposite case, in which an outvoted replica kept wrong statements.
- **Symptom.** After a restart of each replica in turn, 2 million transfers after the last snapshot, no replica had their statements. They never came back, although the lanes
  had the whole log. The same held for any range that all statement replicas had skipped with a snapshot, or had dropped below 1 GiB of free space.
- **Cause.** The first batch after a start removed all segments from the snapshot's position on, since they might be of a discarded order or a diverged state. A peer's snapshot then skipped those
  positions. If that snapshot came before any batch, the files stayed, right or wrong. Nothing filled a gap.
- **Fix.**
  - The file `confirmed` records the last position at which a peer had this replica's hashes, and its epoch. A start keeps all statements below it or below the snapshot, and truncates the rest.
    Files therefore never hold discarded positions, so they may overlap, and a file is removed only when others cover it.
  - A thread fills each gap. It copies confirmed segments from peers, or takes the balances from the segments before the gap and indexes the order from the lanes or the archive.
  - A gap is `unavailable` until all sources have failed.
- **Rejected.** Making statement replicas always replay. That fails once the log is trimmed, and repairs no damage.
- **Tests.** `backfill` in `statements`; `replica_that_restored_a_snapshot_copies_the_skipped_statements_from_a_peer` and
  `only_statement_replica_rebuilds_its_statements_from_the_logs` on processes. The latter also passed with an archive and trimmed logs, which takes a minute.
- **Cost.** A new file, and two new messages between replicas. A replica with a gap reads about 50 bytes per skipped transfer from a peer, or the whole transactions from the lanes.
  The first start after an upgrade reads the footer of every segment before it indexes.
- **Remains.** With `history = "discard"`, a range is lost if no peer has it and the lanes have trimmed its start.

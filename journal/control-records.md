# Control records and rule versions

## Problem

The rules of a state machine could never change. The ledger rejects an unknown operation and continues, so a replica with a new operation
would diverge from an old one, and would change the results of old malformed payloads in a replay. Holds, a cluster version that gates
formats, and the distribution of the cluster file all need the same thing: one durable, totally ordered change by the operator.

Requirements for the carrier:

1. Compare-and-swap, repeatable after a failover or a killed command.
2. It takes effect at one position on every replica, and in every replay: archive, `verify`, rebuilt results, rebuilt statements.
3. Lane 0 can commit it, and its members know the state, while the merge is stalled. A stalled order must not block its own repair.
4. Existing entries keep their bytes. No client can forge it, no old payload looks like it, and clients of 0.2.0 read tails across it.

## Options

None of the rejected ones was built; they were compared by reading the code that each would touch.

| Carrier | Why not |
|---|---|
| An operator's ledger operation with a new tag | Old payloads with that tag were ordered as malformed, and a user's state machine has its own payloads. Fails 4. |
| A normal submission whose ID is the revision, so that deduplication is the compare-and-swap | No lane code at all, which made it my first choice. But gateways refuse everything after 2 s without a round, and nothing checks that revision N − 1 exists; a record that is ordered too early uses up its ID for ever. Lane members would not know the state. Fails 1 and 3. |
| A field of the entry, like `voters` or the ID policy in `Progress` | It has no position, so tails need nothing. But the stream, the history scans and the archive pass only batches on, so each needs a second channel and the archive a new format. On a skip it has no defined place: a cursor may be before or after a skip. `Progress` is also written only while the order advances. |
| A reserved client ID | The operator chooses client IDs, and an earlier cluster may use any of them. |
| An empty transaction ID | Unforgeable too, but all records would share one key of the ID index. |
| A flagged batch that holds only the record | The leader has already promised the next index and offsets to gateways, so under load it would have to hold back admission for a round. |
| **The first transaction of a batch, with an ID of 65 bytes** | Chosen. |

All three releases refuse an ID above 64 bytes at the gateway (`Refusal::check_sizes`, checked in each release's source), while the record format
allows 255. So the record is an ordinary transaction to the WAL, feeds, merge, ID index, archive and client codec, and none of them changed.
The leader puts it into the open batch when that is empty, which it is right after each seal, and does not compress that batch. Members and
replicas then test only the first record of a batch. The cost on the data path is one length comparison per batch, and one per admitted transaction.

Its result is 65535, not 0. Every reader that exists treats a nonzero code as "changed nothing": the statement indexer would have panicked on a
successful transaction that it cannot decode, and a bank's own follower might apply it.

## Other decisions

- **The lanes' state is the last record of each subject,** not a struct of values. A cluster version or a cluster file is then a new variant of
  `ControlChange`, and the checkpoint format stays. Checkpoints and snapshot manifests keep their old bytes until the first record.
- **For the cluster file:** a member has the committed record in `CommittedTotals::control` as soon as its commit index passes it, without the merge.
  What remains is to announce the revision to peers and serve the record. A transaction's payload holds at most 65,535 bytes, so a larger file must be
  compressed or split into subjects. The signature belongs in the variant; today only the leader checks the operator's certificate.
- **A state machine declares only its highest version.** A range would allow dropping old rules, but a replay from position 0 needs them all.
- **The replica stores the version, not the state machine,** so users' snapshot formats stay. `SnapshotManifest` is also a client message, so the field is
  skipped there and encoded separately in offers and manifest files.
- **An old binary on its own newer snapshot refuses to start.** The usual path for a snapshot that cannot be restored renames it and truncates the result
  log, which would destroy valid data over a wrong binary.
- **A lane member stops at a record that it cannot decode,** since it would otherwise accept that revision again. A cluster version must gate each new variant.
- **The status has no new field.** `ReplicaStatus` is a client message, so the command and the metrics tell an outdated binary from a divergence by the
  prefix of `halt_reason`, which one type defines.
- **`finalize` refuses while any replica is silent,** because the cluster file does not say which state machine a replica runs. A replica can still be rolled
  back between the survey and the commit; it then halts, which is safe.

## Cost

No availability or latency is traded: a record adds about 90 bytes to one batch, which is not compressed. If every replica lacks the version, results stop until
binaries are replaced, while acknowledgements continue.

## Checks

The simulator's replicas run a ledger whose rejection codes depend on the version and whose digest does not. In 4 of 11 seeds the operator sends
competing, stale and early proposals to all members, and the oracle checks each revision, checkpoint, snapshot and result.

On a busy machine, 2,000 seeds (910000 to 911999, release build) passed. 108 of them committed a record only after a failover, 80 installed a checkpoint
with a control state, and 108 restored a peer's snapshot with a raised version. On processes, two releases of the `key_value` example were rolled forward, back
and forward, and finalized right after lane 0's leader was killed; the state also outlasted a restore from the archive and `lane recover`.

[The review](test-review-0.4.0-control.md) adds a released client, and results and statements that are rebuilt across a record. No bug was planted to show that the new
oracle checks fail.

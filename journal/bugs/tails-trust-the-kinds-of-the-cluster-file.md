# Tails asked only the replicas that the client's file named

**Found by** models testing upgrades, clients and network faults, in four forms:

| Trigger | Effect |
|---|---|
| A revision exchanges the kinds, and the replicas have not restarted | `HistoryUnavailable` and HTTP 410 for intact history, with the earliest position 2^64 − 1 |
| An older file, whose full replicas are down while others have become full | The export fails after its timeout |
| An older file, and one replica has given up its shard | The shard's other replica is never asked |
| All six replicas of a shard stall | Each takes 2 s of the HTTP node's 10 s, so no stream reaches a full replica |

**Cause.** The file's kinds were taken as facts, and a refusal of a kind counted as lost history. The correction by a replica's list came only after such a refusal, and that list has no shards.

**Fix.** The kinds only select whom to dial. A replica that refuses the kind leaves the selection, and says nothing about history. `ReplicaDiscovery`, which statements now share, asks the
unselected replicas themselves: one every 300 ms while the call has no connection, and all before a call reports history as gone. It belongs to the link, so short waits do not restart it.
After 3 s without progress, a shard's tail tries full replicas and those of the shard in turn.

**Rejected.**
- Requiring every replica to answer before `HistoryUnavailable`: one stopped apply-only replica of 120 would turn each 410 into a timeout.
- A full replica after two failures: replicas at their limit of tails refuse at once, so load would move to the full replicas, which lag first.
- Shards in the replica list: a new message, which would still state the file's kinds and not the running ones.

**Tests.** `crates/client/tests/tail_sources.rs`.

**Cost.** `HistoryUnavailable` takes one or two handshakes per unselected replica, 16 at a time. If the client's file lists a removed replica of the shard, discarded history ends with `DeadlineExceeded`.
Clients of 0.4.0 keep the old selection until they are upgraded.

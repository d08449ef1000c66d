# The cluster file in control records

**A design. None of it is built or measured.** It builds on [control records](control-records.md) and the [cluster version](cluster-version.md).

## Problem

Each change of the cluster file is copied to every node by hand. Nodes poll the file, exchange parts of it in their hellos (`PeerChanges`), and guess which copy is newer.
Revocations of clients [no longer depend on that](enforcing-revocations.md).

## The record

`ControlChange::SetConfiguration { base_hash, content_hash, part }` is gated by the next cluster version, because a member of 0.4.0 stops at a variant that it cannot decode.

- The content is the canonical `ClusterConfig`, compressed. A payload holds 65,535 bytes, so a larger content is several consecutive records, `part = (index, count, bytes)`, with a limit of 16.
  Only the last part takes effect. The state keeps the parts of the active content and of at most one unfinished one, which a new part 0 replaces; a killed command is thus repeated from part 0.
- The leader admits part 0 only if `base_hash` is the active content's, which is the compare-and-swap on the file. The record's own revision would also fail for an unrelated activation, and the command retries that case.
  It admits the last part only if the content has its hash and passes the transition check of `cluster_transition.rs` against the active one.
- The last part has the operator's signature over `(cluster_id, epoch, file revision, content_hash)`, with the operator's certificate. A node or client accepts a content from any peer if the signature verifies and
  `(epoch, revision)` exceeds its own. A signed content exists before it commits, so only the members of lane 0 may be its first source, and only after the commit. Nodes are trusted for that, as for the order.

## Distribution

The accepting end of a link reports `(epoch, revision)` as it reports the cluster version, and so does the reply to each hello. A node that is behind fetches the content from that peer on a
connection of its own, stores it as the adopted file, and publishes a view; its own inbound links then report it. A client gets the revision in its hello reply, and fetches the public part of the content.
The longest path is lane node, root, leaf, gateway or replica, with two round trips, a handshake and one sync for each hop. Syncing after the report, and sending contents below 64 KiB with it,
leaves one one-way delay per hop, which is what 200 nodes in 1 s need.

A node starts from its adopted file, or else from seed addresses and its credentials. It serves no client until a link has reported a revision that it has.

## Revocations do not rely on that

A bound on delivery cannot help a gateway that is cut off from lane 0 and not from its leader. So the order enforces it:

1. A mark of lane 0 states the file revision of its committed state, and summaries repeat it. A batch with the last part increases the lane's round, so no round from that one on completes without it.
2. A `Forward` states the revision under which its gateway authorized the clients. A leader refuses it as unavailable if that is below the last revision that it knows to have narrowed access. The content holds that number, so that adding a node refuses nothing.
3. Each leader states its known revision in its next entry's `Progress`, and `config apply` returns once every lane has committed such an entry. Every later leader of the lane inherits it from the log, so no later entry has a request that was authorized before.

If a lane has no majority, the command times out and names it; that lane orders nothing either. Reads have no such fence: a replica that is cut off can serve old positions to a revoked reader until it notices
that it is not current, and the documents must say so.

## Repairs

| Situation | Repair |
|---|---|
| Cold start | Each node has its adopted file, and `init` still writes revision 0. If all addresses have changed, the seeds replace the addresses for dialing; certificates decide identity. |
| The order is stalled by another lane | Lane 0 commits without the merge, and links distribute without it. Step 3 waits. |
| Lane 0 has lost its majority, or a restore | `lane recover` and `restore` sign a content with the next epoch and hand it to the nodes directly. The epoch outranks every revision, and lane 0's first record in that epoch repeats the content. |
| The content moves lane 0's own members | The old members commit it, and the joint consensus follows as it does for a file today. |

## What it deletes

The polling in `transport/src/reload.rs`, `peer_changes.rs` with the hash in a link's hello, `address_hints.rs`, the comparison of adopted and edited files in `node/src/process/adopted_file.rs`, and the clients' watch of the file
for revocations. They stay for one release, for clusters that have not finalized; `finalize` commits the first content, from the operator's file, only if all nodes have its hash.

## Order of work

1. The record, `config show` and `config apply`, with the simulator's oracle checking the compare-and-swap.
2. Distribution, with the test of 200 processes.
3. The fence, with a scenario that cuts one gateway off from everything but its leader.
4. All commands that edit the file call `config apply`; then the deletions.

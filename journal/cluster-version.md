# A cluster version for rolling upgrades

## Problem

Each of the three upgrades so far needed all nodes stopped. A binary could write a format as soon as it started, so an older peer could not read its messages, and the
node could not be rolled back. Whatever the next release needs from 0.4.0 must be in 0.4.0: it must accept a newer peer, report what it supports, commit a version, and
be refused afterwards.

## Options

The rejected ones were compared by reading the code; none was built.

| Question | Chosen | Rejected |
|---|---|---|
| How many numbers? | One: the cluster version is the node wire version that it makes mandatory. | Separate wire and format versions. Every release that changes one would need a table of which pairs may meet. |
| What selects a message's encoding? | The active cluster version. The negotiated version only shows that the peer can read it. | The link's version, my first plan. A link encodes messages into its queue before it has dialed, and keeps the queue when it replaces a connection. Entries are also forwarded and hashed as bytes, so their format cannot differ per link. |
| How does a node learn the version? | The accepting end of each link reports it. | In marks and summaries: 2 bytes in every one and in their checksums, and relays get neither. From the operator to each node: a node that is added or emptied later would never learn it. From the lower end of a hello's range: a binary two releases ahead would activate a version by dialing. |
| Where is it stored? | Only in lane 0's control state. | A file on each node. Gateways, aggregators and relays have no disk state, and an emptied node needs its peers anyway. Each stored format already refuses an older reader by its own version. |
| What does an old binary do afterwards? | It has no links, and logs why. An old member of lane 0 finds the record in its own log, and closes its links itself. | Exit. It would need the file above, and `upgrade status` could not tell it from a dead machine. |
| How is the second binary made? | A patch on a copy of the source. | A Cargo feature or an environment variable, which would put a format that no release uses into the product. |

The rule that makes late knowledge safe: a gate only chooses between encodings that every permitted reader understands. A node that does not know the version yet can accept an old
peer for a moment, and forward it an entry in a new format. That peer fails to decode it, because a new format is always a new variant or file version.

`finalize` activates no rule version while the nodes differ in their highest cluster version. Otherwise an operator who had replaced only the replicas would lose the rollback, with exit code 0.

## Cost

Nothing on the data path: a member of lane 0 reads its control state once per round, and each link has one more pending future at each end. An activation sends one frame per link.
0.4.0 gates no format of its own, so only the test's release calls `NodeView::get_cluster_version`; a role's sans-I/O logic will need the version as an input with the first gated stored format.
The simulator does not run the transport, and has no cluster version.

## Measurements

The test's two dev builds ran on 4 cores of a busy machine: 3 lane nodes, 3 replicas, emulated regions, 3,000 tx/s. Each cell is the longest time for which one bank got no acknowledgement, and the longest latency, in ms.

| Phase | Run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|
| All nodes forward | 75, 158 | 70, 164 | 72, 153 |
| Three nodes back | 70, 167 | 86, 167 | 84, 183 |
| A lane node is killed between mixed binaries | 270, 315 | 271, 357 | 265, 371 |
| Forward again | 69, 170 | 54, 157 | 71, 158 |
| Finalization, with lane 0's leader killed | 236, 415 | 185, 245 | 296, 500 |
| Refused rollbacks, each ended by a kill | 457, 572 | 337, 499 | 426, 556 |

No call failed. Runs 1 and 2 then failed in their last step, on mistakes of the test: it expected a recomputation without a scrub, and an interest entry without an interest run. The test asserts the promised 2 s; the target of 300 ms needs a quiet machine.

One run at 30,000 tx/s checked 2,002,387 calls, with gaps of 79, 69, 275, 58, 246 and 473 ms in those phases. The gaps with a kill hardly depend on the load. The cause of the longer ones in the last phase was not
examined. An idle cluster of 27 nodes with relays, gateways, leaf aggregators and apply-only replicas finalized in 3 s, and every node had learned the version.

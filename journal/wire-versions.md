# Separate wire versions for clients and nodes

## Problem

One constant covered every message. 0.3.0 changed the hello between nodes and left the constant at 2, because raising it would have locked out the
clients of 0.2.0. A mixed cluster then logged `malformed message fields`, and a 0.3.0 client got `an enum tag is unknown` from a 0.2.0 node. No test noticed that
version 2 had two encodings.

## Options

| Question | Option | Verdict |
|---|---|---|
| Which version applies | The hello's `source` | The `source` of an old node does not decode, which was the bug. |
| | **The dialer's certificate** | Known before the first byte. An `http` node thereby counts as a node. |
| Where the range goes | A second field at the end of the hello | Old nodes would report trailing bytes, not a version. |
| | The highest version first, then the lowest | Needs a decoder written by hand. |
| | **An enum whose tags 0 to 2 are the old versions, and whose tag 3 has the range** | Derived. Old nodes read the tag as version 3 and name the mismatch. |
| What a new client offers | 2, so that it still works with 0.3.0 nodes | A new request, or any pipeline to a 0.2.0 node, would again be malformed. |
| | **3 alone** | Nodes must be upgraded before clients. |
| How the dialer learns the version | A field in each accepting reply | Five variants change. |
| | **A frame before the reply** | The reply itself may then differ between versions. |
| Samples | Written by hand | A new variant is silently missing. |
| | **Built from `Deserialize`** | A 200-line deserializer visits each variant of each nested enum once. |

The samples have `Debug` text beside the bytes. Bytes alone do not show a swap of two fields of one type, since the sampler numbers fields in their order. They do not cover
`None`, empty lists, the encodings inside byte strings such as ledger queries, or a change of meaning.

## Checked with the releases

Three lane nodes and two replicas of each release, on a busy machine:

| Against the new binary | 0.1.0 | 0.2.0 | 0.3.0 |
|---|---|---|---|
| One new node in the old cluster: both sides name the versions, and neither logs `malformed` | Yes | Yes | Yes |
| New client, old nodes | Version mismatch | Version mismatch | Version mismatch |
| Old client, new nodes: `submit`, `balance`, `tail` | Version mismatch | Work | Work |
| The same with `status`, `node wait`, `expire-ids` | Version mismatch | Fail, as they do with 0.3.0 nodes | Work |

I had assumed that 0.3.0 only added client messages. It also changed a lane's status and the reply to a probe. A node cannot tell the two releases' hellos apart, so it cannot refuse
those commands of 0.2.0 without refusing those of 0.3.0.

## Cost

One more write of 6 bytes per handshake, and no further round trip. No code reads the selected version yet, because no range of nodes has two. The release that first
supports two must pass it to the link.

The text has a price. Its first failure was a false alarm: a status gained two fields that are not sent, so the text of version 2 had to be edited beside unchanged bytes.

# Wire version 4

## Problem

The relay of forwards and the measured queues were written while version 3 counted as unreleased, and changed it in place: fields in `Health`, `Forward`, `AdmissionResults` and `HashesRequest`, and two stages in the middle of
`Stage`. Then `7601c1c2` became release 0.4.0, whose manual promises a rolling upgrade. Both builds would have agreed on version 3 and misread each other's frames. The test of the wire samples passed, since it lets an unreleased file be rewritten.

## Options

All were compared by reading.

| Question | Option | Verdict |
|---|---|---|
| Where do added fields go? | A second variant of each message | Rejected: each role would match both, and `HealthReport` has 20 fields. |
| | A variant that wraps a message | Rejected: it is recursive, so it needs a limit on its depth. |
| | A trailer | Rejected: batches end the frame, and their lengths are checked against its size. |
| | **A tagged prefix**, sent only if a field is not at its default | Chosen. Roles see one type, and a direct forward has the bytes of version 3. |
| What permits them? | The link's negotiated version | Rejected: a message is encoded before its link is dialed, and the peer may have been rolled back meanwhile. |
| | **The cluster version** | Chosen, as the manual prescribes. |
| Which version has a new cluster? | 3 until `upgrade finalize` | Rejected: the defaults would lack the relay. |
| | **That of the release which its ID names** | Chosen. The ID already states the ledger's first rule version, and no earlier binary can apply version 3. |

Below version 4, a leader states no round trip, so a gateway subtracts the configured one. Otherwise a distant leader would look like a queue.

## Checks

`released_versions_keep_their_bytes_and_meaning` now covers node messages, with the file of `7601c1c2`. `peers_of_version_3_get_only_its_messages` converts every sample, and fails on an extension or a name that the released files lack.

## Cost

Two bytes for each `AdmissionResults`, and one less for each direct `Forward`. Until the upgrade is finalized there is no relay, a member that is catching up can be a successor, and gateways do not see the queues between lane nodes. That state was not timed.

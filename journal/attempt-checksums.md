# Checksums from the client to the leader, and back

## Problem

[Targeted bit flips](test-review-0.4.0-results.md) in a gateway ordered 11 changed transactions, and gave one answer the wrong result with the right position. A record had no checksum between
its decryption and `handle_submit`, and nothing covered tags, admission results or waiting positions.

## Locating the variables

`crates/gateway/tests/damaged_memory.rs` tracks the gateway's allocations. Before each step of five attempts, it flips a bit in one copy of a value at a time, and checks what the leader and the client accept.
It knows no field, so it also finds the copies that its author forgot. With one check disabled at a time, it reports these numbers of distinct pairs of step and violation:

| Disabled check | Violations | Effect |
|---|---|---|
| The client's checksum of a request | 22 | A changed record is admitted; `unauthorized` for a valid one |
| The record, before a final refusal | 2 | `unauthorized` for a valid record |
| A queued tag; an attempt in the dispatcher | 6; 146 | Another attempt's answer |
| The ID of a sent request; the next request ID | 48; 21 | Another request's positions |
| A message, after its use | 24 | A wrong position or result |
| An entry's waiter; a cached slot | 12; 3 | A wrong position |
| `ResultTracker::waiters`; its `lookups`; the bounds of its window | 16; 18; 2 | **The wrong result with the right position** |
| A session's statuses; its results; the client's checksum of answers | 39; 10; 42 | Any wrong answer |

So the suspected `waiters` is one of four variables that give the observed answer; the fourth is a `Results` message between its verification and its use. Which one the real run hit is unknown.
The next request ID was found by the test, after the design seemed complete.

## Design

[The architecture](../docs/architecture.md#checksums-of-attempts) lists the stages. `Checked<T>` adds a word to a value, with one multiplication per field.

- **Rejected: the gateway only carries the client's record checksums.** It would save the gateway's hash pass. But a `Forward` request mixes banks and has one checksum, so one client with wrong checksums would get
  all banks' transactions refused. A checksum per record avoids that for 4 bytes per record on two links, and still leaves the gateway routing and refusing by unverified bytes. Instead the existing pass now also verifies one checksum per frame.
- **Rejected: a checksum per answer, from the leader to the client.** It also covers the gateway's registers, but costs 8 bytes per call, and does nothing for clients of version 2.
- **A mismatch in a gateway's own queue stops it.** The tag is in doubt, so it cannot even answer `unknown`. No client can cause that: its checksum is verified before anything is stored.
- **Frames are bound to their connection.** Tags are small sequence numbers, so a flipped session ID would otherwise deliver intact answers to another client.
- **Removed: a copy of the session ID in each session.** No case failed without it, because of that binding.

## Cost and limits

737 lines added and 245 deleted, without tests. A client hashes each record once, which is a new pass; the gateway has no new pass over records, but about 65 multiplications per transaction. A frame grows by at most 10 bytes,
and each waiting attempt by 8 to 12. The CPU cost was not measured, and the flips were not repeated on real processes. No message or wait is added. A damaged request or frame costs its client a reconnection, and a damaged queue costs a gateway's restart.

Still without a checksum: values in registers or on the stack, a session's `client_id` and routing table, and lookups by ID, except that a result must be for the position beside it.
A plain `Submit` is covered from `handle_submit` until its answers leave their queue. An `http` node's calls are covered from `try_submit` to `handle_response`.

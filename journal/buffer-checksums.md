# Checksums for the remaining buffers of transactions and results

## Problem

Two fixes ([transactions](bugs/gateway-bit-flip.md), [results](bugs/lookup-reply-unchecked.md)) left buffers in which a flipped bit gave a wrong answer. All were found by reading.

| Buffer | How long data waits | Now | After a mismatch |
|---|---|---|---|
| A client's frame in a gateway | Until the frame is complete, and its session is read | CRC-32C of each decrypted piece, verified when the frame is taken | The connection closes, and the client resends |
| A `Forward` request in the leader's ID queue | One lookup | The gateway's checksum is verified after the lookup instead of before it | `unavailable` |
| The leader's open batch | Up to one round | The checksums of that verification are kept, and verified when the batch is sealed | The process stops; its lanes fail over, and clients resend |
| The cached block of a result log | Until another block is read | It keeps its stored checksum, verified at each use | The block is read again |
| The unwritten block of a result log | Until it has 400 records | A running XXH3, verified before each read, snapshot and write | The process stops; its restart recomputes the block |

## Options

- *A checksum from the client* would cover the gateway without a gap. It changes the client protocol, and leaves existing clients unprotected.
- *A CRC on every connection* was not built: entries, marks, summaries and results between nodes have their own checksums, and they are nine tenths of the bytes.
- *Dropping a damaged open batch* in place of stopping would have to undo pending IDs and admission results that already name the entry. A failover does that with tested code.

## Cost

Not measured: two CRC passes over a client's bytes, one more XXH3 per transaction on the leader, and one XXH3 of at most 4 KB per use of a result block. No wait is added, except that
the refusal of a damaged request now comes at the end of the round. No format has changed.

## Tests

`frame_that_changes_while_it_is_incomplete_is_an_error`, `frame_that_changes_while_it_is_queued_is_an_error`, `transaction_with_a_bit_flipped_in_the_gateway_is_refused_and_resent`,
`open_batch_with_a_flipped_bit_is_not_sealed`, `damaged_cached_block_is_read_again` and `damaged_unwritten_block_is_neither_read_nor_stored`.

## Limits

Between one checksum's verification and the next one's computation, a record is uncovered for part of one step: in the gateway's decoding, and in the leader's compression.
Variables have no checksum: positions, pending IDs, the result log's search index. Only error-correcting memory covers those.

# A bit that flipped in a gateway was ordered

The buffers under "Limit" [now have checksums](../buffer-checksums.md).

**Found by** a model reading the code, after [entries got verified](../entry-checksums.md).

**How it showed.** In the simulator, a `Forward` request with one changed bit was ordered, and the client got `ordered` for a payload that it had not sent.

**Cause.** TLS covers the links, and the entry's checksum starts at the leader. Between them a record waited up to 500 ms in the gateway's queue, and was copied once.

**Fix.** The gateway computes a checksum of each record in the step that reads it. The leader verifies them, with their order and lanes, and answers `unavailable` to the whole
request after a mismatch. The client then resends its own copy. This also covers clients of 0.2.0, which a checksum from the client would not.

**Test.** The scenario `retries::transaction_with_a_bit_flipped_in_the_gateway_is_refused_and_resent`.

**Cost.** One XXH3 per transaction on the gateway and one on the leader's thread, not measured; 4 bytes per queued transaction; a field in `Forward`.

**Limit.** A record has no checksum between its decryption and that step, or on the leader until the end of its round. A flip in a position or another variable is not detected either.
Only error-correcting memory covers those.

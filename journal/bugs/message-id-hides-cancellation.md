# A `MsgId` made a cancelled ID `invalid`

- **Found by** a model testing resends.
- **How it showed:** after `cancel T1`, a message with `T1` as `MsgId` and `TxId` was `RJCT`, and `lookup T1` then failed for good.
- **Cause:** the marker of a `MsgId` is never [released](late-pacs008-hides-cancellation.md).
- **Fix:** a `MsgId` or `EndToEndId` gets no marker if it equals a `TxId` or `InstrId`, whose claim or marker is released.
- **Test:** `a_message_id_that_is_a_cancelled_reference_is_released`.

# An equal payment with another `InstrId` stayed pending

- **Found by** a model testing resends with a binary of 0.4.0.
- **How it showed:** 0.4.0 paid a transfer with only an `InstrId`. An equal one with another `InstrId` stayed `PDNG` after the first file was submitted again.
- **Cause:** any `InstrId` in the later claim counted as a match, since a claim has only a digest of it.
- **Fix:** that digest is computed again from the claim's `MsgId` and content and the new transfer's `InstrId`.
- **Test:** `a_repeated_file_shows_that_another_instruction_id_is_another_payment`.

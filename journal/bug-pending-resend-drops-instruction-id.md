# Open: a pending resend is paid once it drops its `InstrId`

- **Found by** a model testing resends, in generated sequences of four versions.
- **How it shows:** a transfer with only an `InstrId` is settled. Its resend with a new `MsgId` and a `UETR` is `PDNG`, because it may be that payment. A third version with that `UETR` and no `InstrId` is paid.
- **Cause:** the doubt comes from a lookup of the version's own `InstrId`. The third version continues as the second, whose claim has only a digest of it.
- **Not tried:** the `InstrId` in the claim, which changes the bytes of every claim. The first and third version share no reference, so without the second they are two payments by the manual.
- **Test:** `a_pending_resend_that_drops_its_instruction_id_is_not_paid`, an expected failure.

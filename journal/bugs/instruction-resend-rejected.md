# The resend of a settled transfer with a reused `InstrId` was rejected

- **Found by** a model testing resends.
- **How it showed:** two settled transfers had `InstrId` 1 beside their `UETR`s. Each was resent without its `UETR`, and the second resend was `RJCT`.
- **Cause:** the first resend claimed the `InstrId` as an ID. The second stopped at that claim, before its own claim of `MsgId`, `InstrId` and content.
- **Fix:** a transfer with only an `InstrId` that another has marked claims nothing. An unrelated holder of the `InstrId` does not stop a transfer whose own claim exists, and a conflict beside a doubt is `PDNG`. A transfer whose `InstrId` was an earlier one's only reference writes a second marker, which raises that doubt.
- **Test:** `a_resend_with_a_reused_instruction_id_is_not_rejected`.
- **Cost:** one lookup for a transfer with only an `InstrId`, and three if that is marked.

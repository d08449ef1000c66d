# A transfer stayed pending with the advised `UETR`

- **Found by** a model testing resends.
- **How it showed:** a transfer with only a marked `InstrId` was `PDNG`, and stayed so after the bank had added a `UETR` and a `TxId`.
- **Cause:** the pending version held the claim of `MsgId`, `InstrId` and content, so the completed one continued as it.
- **Fix:** the marker is looked up first, and the pending version [claims nothing](instruction-resend-rejected.md). If another command writes that marker in between, the completed version still needs a new `MsgId`.
- **Test:** `a_pending_transfer_is_paid_with_the_advised_references`.

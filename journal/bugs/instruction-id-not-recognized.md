# A transfer was not recognized by its `InstrId`

- **Found by** a model testing the claims.
- **How it showed:** a transfer with an `InstrId` and a `UETR` was settled. `cancel` of the `InstrId` answered `cancelled`, and a resend with only that `InstrId` and a new `MsgId` was paid again.
- **Cause:** banks reuse an `InstrId` in each message, so it was claimed only together with `MsgId` and the content.
- **Fix:** each transfer writes a marker of its `InstrId`, and others of its `EndToEndId` and `MsgId`. All transfers with that value write the same bytes, so a reuse is a duplicate and needs no history.
  `cancel` refuses a marked ID. A transfer with only a marked `InstrId` is `PDNG`. An `InstrId` that was cancelled before its marker rejects its transfer.
- **The first design** only looked the marker up, so two commands with both versions at the same moment paid both. A transfer with only an `InstrId` now writes the marker with another memo, and the later of the two gets a conflict.
- **Rejected:** a claim of `InstrId` and content needs the holder's payload for each recurring payment, which is then `PDNG` once the history is discarded.
- **Tests:** `a_resend_that_keeps_only_its_instruction_id_is_not_paid_again`, `concurrent_messages_that_share_only_an_instruction_id_pay_once`, `a_cancellation_finds_the_instruction_id_of_a_settled_transfer`, `a_claimed_reference_is_never_reported_as_cancelled`.
- **Cost:** up to two more transactions per transfer, and one more round trip.

# A third version paid a transfer of 0.4.0 again

- **Found by** a model testing the clients, in 85,000 generated sequences of three versions.
- **How it showed:** in two ways. With dated IDs, a resend with a new date was `ACSC`, and a further one with a new `UETR` or none was paid. A resend under another `MsgId` was `ACSC`, and one with the first `MsgId`, a new `UETR` and no `TxId` was paid.
- **Cause:** the neighbouring dates were searched only for a version's own `UETR`. And a later claim ended the doubt about a payment unless it had the same `MsgId`, although the payment's own is unknown.
- **Fix:** the dates are also searched for the `UETR` of the version that it continues. The same `InstrId` and content keep the doubt under any `MsgId`.
- **Tests:** `a_transfer_that_the_previous_release_settled_stays_settled` and `a_resend_with_fewer_references_does_not_hide_the_others`.

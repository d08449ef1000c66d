# With `--dated-ids`, a resend with a new date and without its `UETR` was paid twice

- **Found by** a model testing the clients.
- **How it showed:** the same `MsgId`, `InstrId`, `TxId` and content were `ACSC` on two dates.
- **Cause:** those references are claimed under the settlement date, and only a `UETR` was searched under others.
- **Fix:** each group of transfers looks up the marker of its `MsgId` on the 31 days before and after, at most 189 lookups. Only for a date that has one does each transfer look up its claims. A match with the same memo is `PDNG`, since a dated bank may reuse its references. Claims per period, as for a `UETR`, would have cost every transfer a transaction, and a lookup per period. Two concurrent messages can both become `PDNG`.
- **Test:** `a_dated_message_that_is_resent_with_another_date_is_not_paid_again`. Two earlier tests required two payments for that input, and now change the `MsgId` or the amount.

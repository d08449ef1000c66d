# With `--dated-ids`, a resend with a new date and without its `UETR` was paid twice

- **Found by** a model testing the clients.
- **How it showed:** the same `MsgId`, `InstrId`, `TxId` and content were `ACSC` on two dates.
- **Cause:** those references are claimed under the settlement date, and only a `UETR` was searched under others.
- **Fix:** the two references that include the `MsgId` are claimed for a period of 28 days, and looked up in the adjacent ones. A holder of another date gives `PDNG`, since a dated bank may reuse its references. A dated transfer with a `TxId` costs one more claim, and up to four lookups.
- **Test:** `a_dated_message_that_is_resent_with_another_date_is_not_paid_again`. Two earlier tests required two payments for that input, and now change the `MsgId` or the amount.

## The first design

To save that claim, `e36e5277` looked up the marker of the `MsgId` on 62 dates, and then the dated claims of those that had one. A model testing it found four faults within minutes. All came from a search that was not a claim:

| Fault | Why |
|---|---|
| Following its advice paid twice, and so did a pending version under a new `MsgId` | It searched for the message's own references, and not for those of the version that it continued |
| An interrupted file and its resend kept each other `PDNG` | Nothing said which was first |
| With discarded history, a file of new payments with a daily counter was `PDNG` | It needed the payloads to tell messages apart |

The claims already solve all three, so it was deleted. The same model found one fault in the second design: after a killed command, the later date's own `TxId` claim passed for that of the earlier date's payment, which gave it that `ACSC`.
A claim now leads only to an ID of its date: `an_interrupted_dated_message_or_its_resend_is_paid`.

For 50,000 transfers, it measured 2.4 to 2.8 s before all these fixes and 3.5 to 3.8 s after them; 2.5 to 3.1 and 4.2 to 4.7 s with reused `TxId`s; and 6.0 to 7.3 and 7.3 to 8.3 s with dated IDs. Only the earlier build had link-time optimization, and the machine was busy.

# With discarded history, `cancel --file` reported an unpaid transfer as `posted`

- **Found by** a model testing the clients.
- **How it showed:** a JSON row had used `tx-1`, and its position was discarded. The cancellation of a lost pacs.008 with that `TxId` answered with the row's result.
- **Cause:** without the payload, the resolution leaves the comparison to the payment's submission, which a cancellation never makes.
- **Fix:** a cancellation takes that ID only if the transfer's own claim precedes the transaction. Otherwise it refuses, as `lookup` does. The first attempt changed only the comparison, and missed that a new transfer skips the lookup of its own ID, so cancellations got a mode of their own.
- **Also:** the new test showed that one rejected transfer made the unchanged file impossible to cancel, as having "other content". It now counts as in doubt until its claim is compared.
- **Test:** `resend_is_neither_paid_nor_rejected_after_its_history_is_discarded`.

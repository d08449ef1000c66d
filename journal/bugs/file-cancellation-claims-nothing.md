# A resend escaped `cancel --file` if one reference was already cancelled

- **Found by** a model testing the clients, in a run of concurrent submitters.
- **How it showed:** a bank cancelled a lost transfer's `UETR`, and then its message. Both answered `cancelled`. A resend with the same `TxId` and a new `UETR` was paid.
- **Cause:** the command first reads each transfer's state, and claimed the references only of those that were open or in doubt.
- **Fix:** it claims those of cancelled ones too.
- **Test:** the last step of `settled_transfer_stays_settled_and_is_not_paid_again`.

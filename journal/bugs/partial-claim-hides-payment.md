# A resend with fewer references hid the others

- **Found by** a model testing resends with a binary of 0.4.0.
- **How it showed:** 0.4.0 paid (`UETR`, `TxId`). After a resend with only the `UETR`, one with only the `TxId` was paid again.
- **Cause:** any later claim of a payment's ID counted as the complete list of its references.
- **Fix:** such a claim ends the doubt only if it has the payment's memo and a reference of the same kind to compare with.
- **Test:** `a_resend_with_fewer_references_does_not_hide_the_others`.
- **Cost:** if the original really had no such reference, an equal payment of that date with one needs another `EndToEndId`.

# A pending resend hid the payment of 0.4.0

- **Found by** a model testing resends with a binary of 0.4.0.
- **How it showed:** 0.4.0 paid (`UETR`, `TxId`). A resend with only the `TxId` was `PDNG`. Even after the original file was submitted again, that resend with a new date was paid, or answered `cancelled`.
- **Cause:** the pending resend had claimed the `TxId` for itself, so nothing led from there to the `UETR`.
- **Fix:** the statements are searched before the claims. A version that stays in doubt claims nothing, and only marks its references so that `cancel` refuses them.
- **Rejected:** searching under the claim's date too still pays a resend with other accounts.
- **Tests:** `a_pending_resend_does_not_hide_the_payment_of_the_previous_release`, `a_cancellation_finds_the_references_of_a_pending_resend`.
- **Cost:** a transfer in doubt is resolved twice. Not timed.

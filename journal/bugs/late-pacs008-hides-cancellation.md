# A late pacs.008 made a cancelled ID `invalid`

- **Found by** a model testing the claims.
- **How it showed:** after `cancel pay-1`, a pacs.008 with that `TxId` was `RJCT`. `lookup` and `cancel` of `pay-1` then answered `invalid`, and 0.4.0 had answered `cancelled`.
- **Cause:** the transfer left a claim, which does not show whether it was paid under another ID.
- **Fix:** the submitter cancels the payment's own ID too, reads the outcome again, and then writes a release marker for both IDs. A lookup of a cancelled ID ignores its claim only beside that marker.
  Without the second cancellation, a version without the cancelled reference could still be paid after the `RJCT`.
- **Rejected:** reading the claim's payload in each client needs the history. Comparing positions calls a settled transfer's later reference cancelled.
- **Tests:** `a_cancelled_reference_is_never_paid`, `concurrent_versions_agree_on_a_cancellation`, `settled_transfer_stays_settled_and_is_not_paid_again`.
- **Cost:** up to three transactions per rejected transfer. If the command is killed before them, the ID is `invalid` until the file is submitted again.

# A resend of a transfer that 0.4.0 settled was paid again

- **Found by** a model testing the claims.
- **How it showed:** 0.4.0 paid a transfer under its `UETR`. After the upgrade, its resend with the same `TxId` and no or another `UETR` was paid.
- **Cause:** that release recorded no other reference.
- **Fix:** on a cluster of an earlier release, the command [searches the statements](../pacs008-identity.md#what-cannot-be-known) for an equal payment, and answers `PDNG`.
  The first design skipped an earlier payment once it had a claim. The resend had then already claimed the `TxId`, and would have been paid at its second attempt; the claim's references are now compared.
- **Test:** `a_resend_without_the_uetr_under_which_the_previous_release_paid_is_not_paid_again`. The same steps were run once with the binary of 0.4.0, before and after the nodes' upgrade.
- **Cost:** one more lookup per command. Until a day after the bank's first claim, each 16,384 transfers read their debit accounts' statements from a day before their date, which [takes seconds on a long statement](previous-client-after-first-claim.md).

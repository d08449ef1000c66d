# A payment of 0.4.0 after the bank's first claim was paid again

- **Found by** a model testing resends with a binary of 0.4.0.
- **How it showed:** one host of a bank used this release, and another then paid with 0.4.0. A resend without the `UETR` was paid.
- **Cause:** the search of the statements ended at the position of the first claim.
- **Fix:** it ends at the head, and skips each payment that its claim precedes. [Later dates remain open](../bug-previous-client-pays-without-claims.md).
- **Test:** `a_payment_of_the_previous_release_after_the_first_claim_is_not_paid_again`.
- **Cost:** for transfers dated up to a day after the first claim, the statements since that claim are read too. One run of a debug build on five loaded cores, with equal accounts and amounts:
  100,000 transfers took 5.5 s, the next 100,000 6.3 s, the first file again 9.4 s, and then one transfer 0.9 s. The earlier code was not timed beside it.

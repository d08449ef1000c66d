# The funding account's interest entry wrapped

- **Found by** a model testing the ledger.
- **How it showed:** a run that paid 10^19 in all gave the funding account a credit of 8.4 × 10^18, between the balances +5 × 10^18 and −5 × 10^18.
- **Cause:** both balances were in range, but their difference is stored in 64 bits.
- **Fix:** a page shows such a change as two entries, with the balance 0 between them. The overflow of the running balance reveals it, so stored segments are repaired too, under every rule version. Rejecting the run would have left those wrong.
- **Test:** `interest_above_the_range_of_an_amount_becomes_two_entries`.

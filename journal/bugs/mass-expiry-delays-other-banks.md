# One bank's expiring holds delayed the release of every other bank's

- **Found by** a model testing the ledger.
- **Symptom.** Beside 500,000 holds that expired together, another bank's 100 were released after a median of 1.6 to 2.7 s, and at most 5.2 s.
- **Cause.** Each submission took the first 8,192 expired holds from a random shard on, whatever their payer.
- **Fix.** A search reads 131,072 holds, and the payers among them take turns. The median was then 0.38 s and the maximum 0.80 s, in one run.
- **Test.** `expired_holds_of_a_small_payer_do_not_wait_for_those_of_a_large_one`.
- **Cost.** While many holds are due, each submission reads 16 times as many, with their payers, on the apply thread. That time was not measured.
- **Limit.** The rate of expiries is unchanged, at 8,192 per round trip. Another payer's wait still grows with the number of due holds, 16 times more slowly.

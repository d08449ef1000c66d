# Statements across many segments took several queries per account

- **Found by** a model testing the ledger, as leads.
- **How it showed:** after about 130 interest runs, the statements of 14,000 accounts did not finish in 120 s. The second cause was read from the code.
- **Cause:** a page kept each of its segments open, so it ended after 256, and an incomplete page ends a batch. Also, the search for an account that a segment lacks decoded the whole record of a busy predecessor.
- **Fix:** a query searches one segment at a time for all its accounts, and a page of a batch covers up to 4,096 segments. Every release has given a large record a block of its own, so the length in the footer shows that no other account is in it.
- **Tests:** `accounts_share_one_query_across_many_segments` and `search_for_a_dormant_account_skips_the_block_of_a_busy_one`.
- **Cost:** the segments after a query's first 128 are opened once more for their transactions.

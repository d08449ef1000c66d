# Each interest run stored all accounts of all currencies

- **Found by** a model testing large states.
- **How it showed:** beside 50 million other accounts, runs in 30 currencies of two accounts each stopped all statements for 22 s, and added 4.5 GB to each replica.
- **Cause:** the indexer stored a full segment for every run, and statement queries wait for the indexer.
- **Fix:** a run reads only the rows of its currency, and stores a delta of the nonzero amounts unless most accounts have that currency. The same case now takes 0.1 s, and 9 MB, which include the segment that was open.
  Each such delta counts as at least a quarter of a segment toward the next full one, which bounds the search for an opening balance.
- **Test:** `interest_run_stores_only_the_accounts_of_its_currency_unless_they_are_most`.
- **Cost:** full segments are rarer, so `statement_limit_mib` removes more at a time. A run over very many accounts still delays statements for as long as its segment takes to write.

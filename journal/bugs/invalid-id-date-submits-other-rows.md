# A file or batch with an invalid ID date was submitted in part

- **Found by** a model testing the clients.
- **How it showed:** of three rows, one without its date or with the year 2072 was `invalid`, and the others were posted.
- **Cause:** only the lane leader checked dates, one transaction at a time.
- **Fix:** the command, the HTTP API and Python compare dates with the local clock. If dated and undated IDs are mixed, they look up the policy and the IDs that are against it. Refusing every mixture was rejected: an export across an opt-in is valid.
- **Test:** `commands_and_http_carry_the_date` and `test_date_against_the_policy_sends_nothing`.
- **Cost:** two lookups for a mixed batch. A pipe still continues after a row without its date, and so does a batch whose lookups are inconclusive.

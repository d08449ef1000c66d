# A cancellation with another date, spelling or client called a posted payment `cancelled`

- **Found by** models testing the files and the ledger.
- **How it showed:** `pay-1` was posted with yesterday's date, or by a bank. A cancellation with today's date, or without `--client`, answered `cancelled`, and the payment was made again.
- **Cause:** a cancellation confirmed any unused ID, and the default client is the operator.
- **Fix:** a [search of similar IDs](../cancelling-unused-ids.md) precedes it on every interface. The command and Python need a named client. Their lookups as the default client search the banks in `clients/`.
- **Test:** `an_id_that_is_posted_with_another_date_spelling_or_client_cancels_nothing`, `a_claimed_reference_is_never_reported_as_cancelled`, `check_cancellation` over HTTP, `test_wrong_id_or_client_cancels_nothing` and `datedIdsAreDistinct`.
- **Cost:** in the linked entry.

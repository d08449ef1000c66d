# A transfer was paid after its `UETR` was cancelled in capitals

- **Found by** a model testing the clients.
- **How it showed:** the cancellation answered `cancelled`, and the delayed message was `ACSC` under the lowercase ID.
- **Cause:** a transfer looked up only the lowercase form. The other order, payment first, was already found.
- **Fix:** it also looks up the capitals, and a mixed spelling that its message has. That is one more lookup per `UETR`. Searching only the written form would miss a bank whose database shows capitals and whose XML has lowercase, as the schema demands.
- **Test:** `a_uetr_that_was_cancelled_in_another_letter_case_is_never_paid`.

# A payer could withdraw a hold before its expiry time

- **Found by** a model testing the ledger.
- **How it showed:** the payer reserved 30,000 for an hour, posted 1, and spent the rest. The payee's post got `hold_not_found`.
- **Cause:** either bank could post any amount, and a post releases the whole hold. In an exchange, a bank could likewise void the half of which it is the payee.
- **Fix:** under [rule version 3](../binding-holds.md), the payer's partial post is `payee_required`, and no bank can void half of an agreed exchange in time.
- **Tests:** `only_the_payee_posts_a_part_of_a_hold` and `no_bank_withdraws_from_an_exchange_that_both_have_reserved`, which also show the result under version 2; the ledger's model.

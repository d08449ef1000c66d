# The late post of an expired hold settled a later hold with the same number

- **Found by** a model testing the ledger.
- **How it showed:** a hold of 300 expired while its payee was down. The payer paid by transfer, and reused the number for 50,000. The payee's stored post paid the 300 again, and released the second hold.
- **Cause:** only open holds were compared.
- **Fix:** [rule version 3](../binding-holds.md) remembers the numbers of ended holds, up to a limit, and refuses them as `hold_number_used`.
- **Tests:** `number_of_an_ended_hold_is_refused_however_it_has_ended`, `shard_keeps_its_newest_numbers_and_posts_displace_no_lapsed_hold`, and the ledger's model.
- **Cost:** version 3 of the ledger's snapshot, up to 470 MB, and slower holds.

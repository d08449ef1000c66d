# The late post of an expired hold settled a later hold with the same number

- **Found by** a model testing the ledger.
- **How it showed:** a hold of 300 expired while its payee was down. The payer paid by transfer, and reused the number for 50,000. The payee's stored post paid the 300 again, and released the second hold.
- **Cause:** only open holds were compared.
- **Fix:** [rule version 3](../binding-holds.md) remembers the numbers of ended holds, and refuses them. Its first design forgot the oldest and then accepted them; now a number that it cannot rule out is `hold_number_too_low`.
- **Tests:** `number_of_an_ended_hold_is_refused_however_it_has_ended`, `late_post_finds_no_later_hold_after_many_others_have_ended`, and the ledger's model.
- **Cost:** version 3 of the ledger's snapshot, up to 460 MB, and slower holds. After 100 million holds, numbers must rise.

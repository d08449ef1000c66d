# A repeated debit did not wait for its funding

- **Found by** a model testing the clients.
- **How it showed:** on a pipe, 40 debits were `unavailable`. Each was repeated after a new credit that funds it, and all ended as `overdraft_limit_exceeded`.
- **Cause:** a repetition took the rank of its failed copy, and waited only for lower ranks.
- **Fix:** pending and failed rows have separate indexes. A repetition waits for every earlier pending row that it depends on, and is withheld if one of them
  fails. Rows between the two copies that have already failed do not withhold it: a repetition of all failed rows in their order has exactly that shape.
- **Incomplete first attempt:** only the failure of the latest of those rows withheld it. Pending repetitions are now indexed by what they depend on.
- **Tests:** `a_repetition_waits_for_a_pending_posting_that_was_added_after_its_failed_copy` and `a_repetition_is_withheld_by_a_posting_that_fails_while_it_waits_for_another`.
- **Cost:** a waiting row between the two copies that depends on the failed one is withheld, instead of waiting for the repetition.
- **Open:** a funding row between the two copies that has already failed does not withhold the debit, which can then end as an overdraft. The input is the same as the start of a
  repetition of both rows in their order, in which withholding the debit would block both for good.
  `a_repetition_is_withheld_by_a_posting_that_failed_after_its_first_copy` is expected to fail.

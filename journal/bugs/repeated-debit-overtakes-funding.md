# A repeated debit did not wait for its funding

**Closed:** [`submit` retries each row itself](../submit-retries.md), and the rules for repetitions are deleted.

- **Found by** a model testing the clients.
- **How it showed:** on a pipe, 40 debits were `unavailable`. Each was repeated after a new credit that funds it, and all ended as `overdraft_limit_exceeded`.
- **Cause:** a repetition took the rank of its failed copy, and waited only for lower ranks.
- **Fix:** pending and failed rows have separate indexes. A repetition waits for every earlier pending row that it depends on. Such a row withholds it if the
  submission behind that row's failure failed after the repetition's previous copy was answered.
- **Incomplete attempts:** at first, only the failure of the latest pending row withheld it. Then only failures while it was pending did, so the outcome of writing a
  funding and a repeated debit together depended on whether the funding failed before the debit was read.
- **Tests:** `a_repetition_waits_for_a_pending_posting_that_was_added_after_its_failed_copy`, `a_repetition_is_withheld_by_a_posting_that_fails_while_it_waits_for_another`,
  `a_repetition_is_withheld_by_a_posting_that_failed_after_its_first_copy` and `each_new_failure_of_its_direct_or_indirect_funding_withholds_a_repetition`.
- **Cost:** a waiting row between the two copies that depends on the failed one is withheld, instead of waiting for the repetition. Rows that were written during an outage
  can need two repetitions instead of one. While submissions keep failing, more rows are withheld. The table has the unacknowledged answers of `Schedule` alone, for 60 passes
  of all failed rows and 100 new ones, after an outage of 4 passes (means of 5 seeds). A withheld row inherits the failure time of one of its blockers.

  | Accounts, failing submissions | Before | Latest blocker (chosen) | Oldest failure | Newest failure |
  |---|---|---|---|---|
  | 10, none | 1,000 | 1,254 | 1,254 | 1,254 |
  | 10, 2% | 7,001 | 48,382 | 44,286 | 60,787 |
  | 100, 2% | 1,193 | 1,501 | 1,488 | 1,545 |
  | 100, 10% | 2,048 | 5,595 | 3,840 | 24,703 |

## What remains

A repetition still passes a row after its first copy if the failure behind that row preceded the answer to the previous copy. That is, the bank repeats a debit while a row that had
failed by then is still unrepeated. `a_second_repetition_is_withheld_by_a_funding_that_was_never_repeated` is expected to fail.

No rule over rows and statuses removes this and still lets a pipe recover:

1. Let debit D fail, then a credit F to its account, and let the bank repeat only D from then on. Bank A needs F to fund D. Bank B does not, and repeats its oldest failed row
   until it is acknowledged. Both write the same input. A rule that ever sends D overdraws A, and one that never does blocks B on a healthy cluster.
   `postings_from_an_outage_post_in_their_order_with_at_most_two_repetitions` is bank B.
2. Requiring banks to repeat every failed row does not help. Let D pay from account 2 to 3 and F from 3 to 2, and let both fail and be repeated without end. Each follows an
   unacknowledged copy of the other. Whichever is sent first is an overdraft if only the other account has money.

Reading the balance first would tell these banks apart only until the next concurrent debit of that account.

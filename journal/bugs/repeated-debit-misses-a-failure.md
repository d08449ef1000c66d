# A repeated debit was sent after a new failure of its funding

- **Found by** a model testing [the fix of repeated debits](repeated-debit-overtakes-funding.md).
- **How it showed:** on a pipe, a repeated debit ended as `overdraft_limit_exceeded` in two cases. Its funding was written twice before any answer, and the second copy failed while
  the debit waited for it; that fix had introduced this. Or the funding failed 1 s after the debit's answer, with no row in between.
- **Cause:** only a copy that was added after the first one had failed updated the failure time. And time was the number of rows read, so both statuses of the second case were simultaneous.
- **Fix:** the failure time is the latest of all copies, and time also counts statuses.
- **Failed attempt:** counting only statuses broke `a_repeated_input_posts_completely_in_every_scheduled_order`, in which rows that have failed together are repeated together. So the funding's
  failure remains exempt if no row was read between the two failures, and its repetition is already queued behind the debit: the bank has then written the debit first twice.
- **Tests:** `the_last_failure_among_concurrent_copies_of_a_funding_withholds_a_repetition` and `a_failure_after_the_status_of_a_posting_withholds_its_repetition_without_a_row_in_between`.
- **Cost:** a debit that times out together with a later credit to its account needs two repetitions, unless the credit's repetition has been read when the debit is due.

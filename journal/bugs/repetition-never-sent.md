# On a busy pipe, the repetition of a failed row was never sent

- **Found by** a model testing the clients, as a regression of [another fix](repeated-debit-overtakes-funding.md).
- **How it showed:** after an outage of 3 s, all 33 repetitions of one row were withheld, and 3,900 rows stayed unpaid on a healthy cluster.
- **Cause:** the repetition waited for a new row, which its own failed copy then withheld. That counted as a new failure, and under continuous traffic there always was such a row.
- **Fix:** a withheld row inherits the time of the failed submission behind it. It withholds only the repetitions whose previous copy was answered before that time.
- **Tests:** `a_repetition_is_not_withheld_by_the_postings_that_its_failed_copy_withholds`; `a_repetition_is_withheld_by_a_later_failure_that_withholds_its_funding` guards the other side.

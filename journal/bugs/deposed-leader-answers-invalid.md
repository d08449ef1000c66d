# A deposed leader answered `invalid` to the retry of an ordered payment

- **Found by** a model checking a record of clients' requests.
- **How it showed:** while a leader was cut off, the operator set the policy `business-date`, and a dated payment was ordered through another region. Its retry at the old leader got the final status `invalid`.
- **Cause:** the leader refused the date by its own log. The simulator's oracle exempted that case.
- **Fix:** results with `DateNotAllowed` or `DateTooFar` wait until a later entry of the same term has committed, and otherwise become `unavailable`. Answering `unavailable` first and `invalid` to a repetition was rejected: the confirmation could then precede the cut.
- **Tests:** `deposed_leader_does_not_refuse_the_date_of_an_ordered_id`. The oracle now checks every run.
- **Cost:** such a refusal, and the other results of its request, take one commit longer.

# A lower bound moved the end of a statement

- **Found by** a model testing clients.
- **Symptom.** `from=1&to=1&since=2030-01-01` gave a page that ended at the head of the order, with the balance there.
- **Cause.** The end of a statement was raised to its start.
- **Fix.** The start is lowered to the end, so the balances of an empty statement are those at its upper bound.
- **Test.** `lower_bound_does_not_move_the_end_of_a_statement`, in `statements`.
- **Cost.** None.

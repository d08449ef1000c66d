# The pages of one statement came from two histories

- **Found by** a model auditing the promises, and shown by one testing the restore procedures.
- **How it showed:** a page closed with -9. After a restore, its `next` answered 200 and opened with -9000.
- **Cause:** only a tail named the epoch of its position. For the same reason, a `Reader` that outlived a restore kept asking for the position of its
  last answer, and failed until the new order had passed it.
- **Fix:** a reader sends `EpochQuery`, which a replica answers only in that epoch. A page carries its epoch into the next query, and into HTTP's `next`.
  The query fails with `Restored` if a position of the statement's range has changed, and otherwise continues in the new epoch. The reader lowers
  the position of its last answer to what the restore has kept.
- **Tests:** `statement_continues_after_a_restore_only_within_the_kept_positions`, and `test_a_statement_does_not_continue_across_a_restore` in Python.
- **Cost:** one request is added to the client protocol, so nodes are upgraded before clients. `StatementQuery` and `StatementPage` have one more field.
  A reader whose cluster file lacks the epoch repeats its first query.

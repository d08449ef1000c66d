# A batch returned outcomes of a discarded order

**Closed:** [a lookup starts again in a later epoch](../lookup-epochs.md).

- **Found by:** a model testing the fix of [calls that span a restore](calls-span-a-restore.md).
- **How it shows:** one `submit_many` returned 3,000 `posted` outcomes with 2,301 distinct positions, and 2,301 were paid.
- **Cause:** the pipeline revises only unfinished calls, and the batch kept the finished ones.
- **Fix:** each outcome has the count of restores before its status. At the end of the batch, a position with a lower count than the client's becomes `unknown`.
- **Cost:** postings that the restore has kept are `unknown` too.
- **Test:** `only_outcomes_from_before_a_recovery_become_unknown`.
- **Open:** `look_up_ids` keeps conclusive statuses from before a restore while it retries its other IDs. Its sessions are not told the epoch. No fix was attempted, for lack of time.
  `lookup_keeps_no_conclusive_status_from_before_a_restore` is expected to fail.

# Under a rate limit, a cancellation never reached the last IDs

- **Found by** a model testing the files.
- **How it showed:** at 100 transactions per second, three runs over 5,000 IDs each left the same 2,105 open.
- **Cause:** all IDs were submitted at once under one deadline, the final ones included.
- **Fix:** only open IDs are submitted, through the loop that Python had for batches, now `Client::submit_batch`. A repeated HTTP request continues with the open IDs, and Java repeats it while it makes progress.
- **Test:** `a_repeated_cancellation_submits_only_the_open_ids`.
- **What remains,** by reading: the lookups before the first cancellation wait for `look_ups_per_s`. Java's timeout of 30 s can end that wait, and the node then drops the request, so a repetition starts anew. Fewer IDs per call avoid it.

# Under a rate limit, a cancellation never reached the last IDs

- **Found by** a model testing the files.
- **How it showed:** at 100 transactions per second, three runs over 5,000 IDs each left the same 2,105 open.
- **Cause:** all IDs were submitted at once under one deadline, the final ones included.
- **Fix:** only open IDs are submitted, through the loop that Python had for batches, now `Client::submit_batch`. A repeated HTTP request continues with the open IDs, and Java repeats it while it makes progress.
- **Test:** `a_repeated_cancellation_submits_only_the_open_ids`.

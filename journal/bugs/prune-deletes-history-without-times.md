# `archive prune --before` deleted recent history

- **Found by** a model testing the backups.
- **How it showed:** a time 90 days ago deleted what 0.1.0 had ordered seconds ago. A date such as `20261012`, or a Unix time, selected every checkpoint.
- **Cause:** a checkpoint of 0.1.0's history has no time, and `None` is below every time. Any number was a position.
- **Fix:** a time selects only checkpoints that have one. A number beyond the archive's end is refused if it reads as a date or a Unix time from 2010 to next year.
- **Rejected:** refusing every position beyond the end. Programs pass a large one to mean the newest checkpoint, or the order's head, which the archive trails.
- **Tests:** `checkpoint_without_a_time_precedes_no_time` and `date_or_unix_time_after_the_end_of_the_archive_is_no_position`.
- **Limit:** a number that is a position of the archive is taken as one.

# A cluster that stopped just after `expire-ids` did not start after the upgrade

- **Found by** a model testing the restore and upgrade procedures.
- **How it showed:** 0.2.0 was stopped 0.3 s after `expire-ids`. Two or three lane nodes then exited at every start with "the ID index was written under another key", although the key was right.
- **Cause:** the check of an index without a check value skipped the IDs below the horizon that the log records as committed. The index purges at the commit itself, up to 200 rounds earlier.
- **Fix:** the check uses the highest horizon in the log, committed or not.
- **Test:** `ids_that_were_purged_just_before_the_stop_are_no_key_mismatch`.
- **Limit:** by reasoning, a follower can purge and be killed before it has synced the horizon's entry. It then rebuilds its index once its peers confirm the key.

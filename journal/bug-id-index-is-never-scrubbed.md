# The ID index's record pages were never scrubbed

- **Found by** a model reviewing the storage code.
- **How it showed:** a flipped bit in a record page stayed unnoticed until a retry or a merge read it. Damage could thus reach every member, and none could then donate its trimmed IDs.
- **Cause:** lookups of new IDs read only filters, and the log's scrub does not cover the index.
- **Fix:** the index's thread verifies all runs after the start, and an hour after each pass. Damage makes the node rebuild the index.
- **Test:** `damaged_record_page_is_found_without_a_lookup`.
- **Cost:** reads of up to 4 MiB/s, and at most a tenth of that thread's time.

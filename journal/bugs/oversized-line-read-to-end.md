# An oversized line was read to its end before any message

- **Found by** a model testing the files.
- **How it showed:** 21 GB from a pipe were consumed in silence.
- **Cause:** the reader skipped the rest of the line before it returned it.
- **Fix:** it returns the line once it is oversized, and stops instead of skipping over 16 MiB of it.
- **Test:** `reading_stops_inside_an_oversized_line`.

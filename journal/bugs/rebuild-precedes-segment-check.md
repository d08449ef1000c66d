# A rebuild of statements could start before the segments were checked

- **Found by** CI, and then in 1 of 300 runs of `gap_after_a_damaged_and_trimmed_segment_is_rebuilt` on a busy machine.
- **How it showed:** a verification reported no progress for 60 s.
- **Cause, by reading:** the backfill's thread checked the segments' footers, and then listed the gaps. If the index opened in between, it began a rebuild with unchecked segments, and the scrub waits for that check. On a replica, `node remove` and the scrub would wait for the rebuild.
- **Fix:** it lists the gaps before the check too, and starts again if they have changed.
- **Test:** that one, which shows it only by chance.

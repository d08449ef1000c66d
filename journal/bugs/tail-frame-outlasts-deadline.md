# `export --timeout 5` delivered nothing at 0.5 Mbit/s

- **Found by** a model testing the clients.
- **How it showed:** "no replica answered within 5s; last failure: no attempt has completed", while bytes were arriving.
- **Cause:** a frame of 512 KiB takes 8.4 s on that link, and only a whole frame counted as a tail's progress. [An earlier fix](slow-link-reads-never-progress.md) covered only the silence timeout.
- **Fix:** at its deadline, a tail finishes a frame that has started to arrive, unless the connection falls silent. Queries keep their deadline, which limits the whole call.
- **Test:** `a_tail_frame_that_takes_longer_than_the_deadline_arrives_unless_it_stops`.
- **Cost:** if that frame stops, the error comes up to 2.5 s after its last byte instead of at the deadline.

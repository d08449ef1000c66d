# A snapshot's download over a slow link never ended

- **Found by** a model testing growth.
- **Symptom.** A state of 21 MB behind a link of 500 kB/s was at 0 to 4% after 127 s and 62 MB. The donors had grown by up to 140 MiB.
- **Cause.** A chunk took longer than the first timeout of 0.5 s. Each timeout requested all 32 chunks again, and duplicates were no progress, so each 4 s added 8 MiB to the link's queue.
  Late offers then ended the download. The copy of IDs has the same fetcher, and the copy of results had a fixed timeout too.
- **Fix.**
  - The window starts at 4 chunks, and doubles with each round trip.
  - A timeout repeats only the newest request. If an older chunk arrives first, the timeout was spurious, and nothing else is repeated.
  - Every reply is progress. A late one may raise the timeout beyond its usual limit, up to 60 s.
  - Offers do not expire while chunks arrive, and are then requested every 3 s instead of every 100 ms. An offer has up to 30 KB.
- **What failed.** A window that shrank while chunks took 0.5 s longer than the fastest one. It could not tell a queue from a rising latency, and
  `transfer_that_outlasts_log_retention_needs_one_snapshot` failed. Repeating the oldest request first also failed, on paper: its original is the next to arrive, which reopens the window for duplicates.
- **Tests.** `slow_link_carries_few_duplicates_and_has_a_bounded_queue` and `link_that_is_slower_than_the_timeout_carries_few_duplicates`. `window_moves_to_the_next_donor_after_a_timeout_that_doubles`
  required the whole window to be repeated, and is now `one_request_moves_to_the_next_donor_after_a_timeout_that_doubles`.
- **Cost.** A transfer needs up to three more round trips at its start, and up to five more after a donor's failure.

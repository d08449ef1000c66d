# Java submissions collapsed on a slow link

**Found by** a model testing the clients. Of 60,000 transfers (15 MB) over 4 Mbit/s, under 6,000 were acknowledged in 120 s, after 56 to 59 MB of uploads.

**Cause.** 32 requests of 600 KB shared the link. Each was cancelled 15 s after its start, although it was advancing, and began again. Pages of 10,000 rows had the same timeout.

**Fix.** The 15 s count from the last byte in either direction, any byte from a node replaces a probe's answer, and a page that is arriving may finish after the timeout. That is not enough for uploads, because a
socket's buffer accepts a whole request and hides its progress. `SendWindow` therefore scales the bytes in flight toward a duration of 3 s per request, and halves them after a slow failure. Retries pass through it too,
in parts of half a window, so a link that becomes slow recovers. All 60,000 now take 32 s, which is the link's limit, and 15 MB.

**Rejected.**
- The Rust client's rule, a constant plus what has completed recently: whole batches complete together, so by calculation the window would grow by that constant in each cycle.
- Limiting only new batches: those already formed would keep their size in every retry.

**Tests.** `SlowLinkTest` and `unansweredPostingsAreLimitedToTheWindow`.

**Cost.** A new client's first burst needs about three more round trips to fill a fast link, by calculation. `Benchmark.java` shows no difference beyond the noise of a busy machine. It ran
alternately, three times each, with a development build of the cluster on the same 4 CPUs:

| Payments | Before, per second | After |
|--:|--:|--:|
| 10,000 | 8,000 to 11,100 | 10,200 to 12,700 |
| 1,000,000 | 96,000 to 127,000 | 89,000 to 127,000 |

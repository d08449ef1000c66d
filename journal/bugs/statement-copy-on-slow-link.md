# A replica never copied statements over a link below 700 kB/s

- **Found by** a model reading the resend timers.
- **Cause.** Each chunk of 2 MiB had a fixed timeout of 3 s, and a late reply was dropped.
- **Fix.** The first request is for the header only, and still tells a silent peer within 3 s. The timeout of a chunk doubles each time that it expires, up to 192 s, and falls with a fast full chunk.
- **Test.** `segment_is_copied_over_a_link_on_which_a_chunk_takes_longer_than_a_peers_timeout`.
- **Cost.** One more round trip per segment.

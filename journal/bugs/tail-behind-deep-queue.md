# `export` delivered nothing behind a router's deep queue

- **Found by** a model testing the clients on an emulated IP link.
- **How it showed:** at 0.5 Mbit/s with a queue of 3 s, `export` wrote no row. It also failed midway at 0.5 and 1 Mbit/s with a queue of 2 s.
- **Cause:** TCP's slow start overflows the queue within the first frame. The retransmission waits behind the queue, so no byte can be read for that long. The client took that for a silent
  replica, and the next connection repeated it. The earlier tests of slow links used a proxy, which loses nothing.
- **Fix:** a segment that arrives out of order ends the silence too. The client reads that count from `TCP_INFO`, and only once half of the timeout has passed.
- **First attempt:** counting all segments with data. A model testing that dropped only the client's packets, and the failover took 2.5 and 2.7 s. The replica's retransmissions were
  suspected, but the same two cases took 2.5 and 1.3 s with the final fix, and 0.9 and 1.7 s without any. Each ran once. [The cause was another](silence-measured-late.md).
- **Rejected:** longer timeouts, which would delay the failover from a silent replica.
- **Test:** `reproductions/clients/export_fails_behind_deep_queue.py`.

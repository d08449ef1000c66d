# Reading banks held all sessions of an `http` node

- **Found by** a model testing the clients.
- **How it showed:** with 1,024 open files, 12 banks that read on 8 connections each made every payment of a 13th fail with 503.
- **Cause:** only clients without a request in progress released sessions. A busy client kept its idle pooled readers.
- **Fix:** while under a quarter of the sessions is free, each request also closes half of the idle readers of busy clients.
- **Test:** `reproductions/clients/http_busy_banks_hold_all_sessions.py`.
- **Cost:** near that limit, reads reconnect more often.

# `submit_many` ended with `unknown` on a link that slowed down

- **Found by** a model testing the clients.
- **How it showed:** when the link fell from 10 to 0.5 Mbit/s, 1,074 of 5,500 postings ended as `unknown`. The same rows succeeded as a file.
- **Cause:** only the command line sent a timed-out row again while others got positions.
- **Fix:** the binding does so too. It takes outcomes as they arrive, since in input order an old position would look recent during an outage.
- **Test:** `reproductions/clients/python_batch_on_slowed_link.py`.
- **Cost:** the batch's payloads stay in memory until it ends, and a posting that was sent again may be reported as `duplicate`.

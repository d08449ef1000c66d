# Without a gateway, HTTP lookups failed with 503 after up to 30 s

- **Found by** a model testing the clients.
- **How it showed:** 24 concurrent lookups got 503 after 10, 20 and 30 s, instead of `unavailable` after 10 s.
- **Cause:** only the retries counted the wait for a reader. The first attempt had a whole deadline, and its expiry became 503.
- **Fix:** the wait for a reader and the first answer share a timeout of 11.5 s. Without an answer, every ID is `unavailable`.
- **Test:** `reproductions/clients/http_lookups_without_gateway.py`.

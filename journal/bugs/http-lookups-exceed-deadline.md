# In an outage, concurrent HTTP lookups got 503 after 20 s

**Found by** a model testing the clients and connectors.

**How it showed.** Of 20 lookups, 8 got `unavailable` after 10 s and 12 got 503 after 20 s.

**Cause.** Each lookup started its 10 s of retries only once it had one of the 8 readers.

**Fix.** The wait for a reader counts toward those 10 s. Each lookup still makes one attempt.

**Test.** `reproductions/clients/http_lookups_exceed_deadline.py`.

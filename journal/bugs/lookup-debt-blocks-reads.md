# One large lookup blocked a bank's reads

**Found by** a model testing the clients. With `look_ups_per_s = 100`, a lookup of 8,000 IDs made `balance`, `accounts`, `statement` and `export` fail for 80 s.

**Cause.** A lookup is admitted whole and leaves a debt in the client's token bucket. Requests for the head, with which every read starts, used the same bucket.

**Fix.** They have their own, at the same rate. A client can now cause twice the former number of queries.

**Test.** `large_lookup_delays_no_request_for_the_head`.

# Under a lookup limit, a lookup of 10,000 IDs failed at every attempt

**Found by** a model testing the clients and connectors.

**How it showed.** With `look_ups_per_s = 500`, HTTP answered 429 each time, also after `Retry-After`.

**Cause.** The first request of 8,192 IDs caused a wait beyond the deadline of the second. The error discarded the first answers, and each repetition paid for them again.

**Fix.** After its first answer, a call waits for as long as the limit lasts. `lanecast lookup` also waits between its calls, and HTTP limits only the wait for a reader.

**Test.** `a_lookup_waits_out_the_rate_limit_that_its_own_first_request_has_reached`.

**Rejected.** Smaller requests that adapt to the latency: in an outage each request takes 1 s, so many small ones would never end.

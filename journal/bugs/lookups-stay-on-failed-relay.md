# Lookups stayed on a relay that could not reach the leader

- **Found by** a model testing the lanes.
- **How it showed:** during a cut in one direction, every lookup of a bank was `unavailable` for 20 s, until it sent a payment.
- **Cause:** a follower offered each leader that it heard, and only the timeout of a submission made the gateway leave it.
- **Fix:** a follower offers only a leader that has answered it within the last second. The gateway's rule for failed relays is deleted.
- **Test:** `lookups_alone_find_a_relay_that_reaches_the_leader`. Its first three versions passed without the fix, because their cluster had a load, whose timeouts ended the relay.

# A gateway that only relayed kept its last queue delay

- **Found by** a model testing the lanes.
- **How it showed:** a link was late for 0.8 s and then cut. The gateway admitted 417 tx/s for as long as the cut lasted, instead of 28,000.
- **Cause:** an interval without a sample keeps the previous delay, and relayed results have no timing.
- **Fix:** an admission without timing discards that delay. Queues behind a relay are still not measured; the leader's `busy` bounds them.
- **Test:** `only_a_delay_at_most_leaders_is_a_queue`. The finder's script then gave 2,806 tx/s through the relay and 2,463 after the cut, with a development build on a busy machine.

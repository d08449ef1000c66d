# A large file beside light traffic stopped for seconds on an idle cluster

**Found by** a model testing the clients. With round trips of 1 ms, `submit` of 1 million rows took 5 s alone. Beside 200 tx/s of another bank it stopped for 2 to 5 s
at a time, and once for 30 s with 0.2.0. Only a change of the gateway ended a stop.

**Cause.** A gateway's usual latency could fall below one round, while each measured latency counts as at least a round. So a flood could never meet its target, and its window shrank.
Its burst, two rounds of its pace, was then more than twice that window. A waiting client resumes once half a burst fits its window, which never happened, and only answers resize a window.

**Fix.** A client waits for at most half of its window, and the usual latency is at least a round. The same file took 4.8 and 5.6 s beside the other bank.

**Tests.** `waiting_client_without_attempts_in_flight_is_admitted` and `window_of_a_flood_grows_at_a_latency_below_one_round` in `gateway`.

**Cost.** None.

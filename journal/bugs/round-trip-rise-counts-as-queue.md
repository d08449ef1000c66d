# A longer round trip counted as a queue for ever

- **Found by** a model testing the lanes. It was a regression of [the egress budget](../egress-budget.md).
- **How it showed:** after round trips rose from 30 to 80 ms, a tail of 450 MB took 26 s instead of 1.8, and each batch of 20,000 transfers caused 32,000 to 60,000 `busy` answers on idle links.
- **Cause:** the spare rate and the append window compared delays with the shortest round trip ever measured.
- **Fix:** both allow for the rise that small messages have had in the last second, up to 200 ms.
- **Tests:** `longer_round_trips_slow_no_backlog`, `longer_round_trips_throttle_no_lane_for_long`.
- **On processes,** the tail took 1.8 s again. Of three batches, the first after the rise still had 34,492 `busy` answers, on a busy machine, and the others none.
- **Cost:** on a link whose one queue all connections share, a standing queue of up to 200 ms is now taken for the path. That was not measured.
- **Not changed:** the rules for leaders still use the shortest round trip ever. In one run, a lane left the only region whose round trips had risen, and stayed away.

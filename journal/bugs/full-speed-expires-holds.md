# At full speed, `submit` let holds expire that post row by row

- **Found by** a model testing the files.
- **How it showed:** at 50 transactions per second, all 600 posts of holds of 5 s got `hold_not_found`.
- **Cause:** ready rows were sent first in, first out, and the first credit covered all 600 reservations.
- **Fix:** the [earliest row goes first, and the queue stays short](../holds-in-files.md) while a hold is open.
- **Test:** `the_post_of_a_hold_precedes_later_reservations`, `a_reservation_does_not_overtake_a_chain_that_can_delay_its_end` and `a_rate_limit_queues_calls_for_under_half_of_the_shortest_timeout`.
- **Cost:** in the linked entry.

# Banks stayed with the gateways of a region that was cut off

**Found by** a model checking the clients' record under faults.

**How it showed.** 0 of 265 calls were acknowledged from 3 s to 30 s into the cut, while the other two regions continued.

**Cause.** A gateway that reported an outage counted as one of the two working connections. One that was closed for a lack of progress was redialed first, and any position counted as progress for calls that lacked their results.

**Fix.** Up to four connections with an outage do not count. A gateway without progress is dialed last until another makes progress (a fixed time would keep clients in a far region after an outage of the whole cluster). After 6 s without any result, positions no longer count as progress. A first attempt without that delay made clients resend whenever replicas lagged, and `replicas_apply_what_their_links_carry_if_that_is_half_of_the_stream` ran out of client memory.

**Test.** `a_region_whose_gateways_report_an_outage_is_left_until_it_ends`, `gateways_that_give_positions_but_no_results_are_left_for_another_region` and `an_outage_of_all_gateways_opens_a_bounded_number_of_connections`.

**Cost.** During an outage of the whole cluster, a client holds up to six connections instead of two. While no replica applies, it changes gateways every 2 to 16 s and resends its calls.

# Review of the jitter lookahead and the transfer within a region

An independent reading of `f839cad2`, `3106ab92` and `49bb6b06`, with tests on real processes.

## Tests

`crates/lanecast/tests/cluster/short_stops.rs` stops a leader for 20 of every 30 ms under the load of 36 banks. Both tests check every status and result against the order, and that each call is answered within 2 s.
They passed in five runs, two of them on 2 CPUs.

| Members | Observed | Then |
|---|---|---|
| 3 | The leader closed rounds ahead | It is killed and restarted |
| 5 | The lane passed to the other member of its region | That member is killed and restarted |

## Findings

- No earlier test was weakened or removed.
- `node_with_recurring_short_stops_delays_only_its_lanes` was added with a limit of 5 ms, which `49bb6b06` raised to 12. Against stops of 20 ms, other lanes may thus keep more than half of the delay, so its name and
  "only its own transactions wait" overstate the isolation. Whether it fails without the lookahead was not checked in this review.
- `Lookahead::compute_duration` copies 256 delays and selects twice, for each led lane and tick. Its cost was not measured.

## Two tests that depend on their seed

`forwarders_that_send_slowly_delay_no_other_replica` had a lag of 51, 38, 1,517, 2,048, 777 and 51 ms with the seeds 1 to 6, shortly after `7f70946a`. Its limit is 150 ms, and it runs seed 1. Exactly the failing runs moved a lane that had a backlog.
So the [open problem of slow forwarders](pull-from-any-holder.md#still-open) does not need limited links, and any change of timing can make this test fail. Its expected-failure variant passed by chance at `49bb6b06`. `6066bece`
gave that one twelve seeds, which shows the same bug at the same limit.

# Tests that had been weakened, and are strict again

The reviews of 0.4.0 listed them: [the lookahead](test-review-0.4.0-lookahead.md), [later changes](test-review-0.4.0-later-changes.md), [growth](test-review-0.4.0-growth.md) and [columns](test-review-0.4.0-columns.md).

| Weakness | Now |
|---|---|
| `node_with_recurring_short_stops_delays_only_its_lanes` allowed 12 ms instead of 5, and was not known to fail without the lookahead | It allows 5. Since [the lookahead by the whole delay](lookahead-by-whole-delay.md), the stops add at most 2.5 ms. With the lookahead set to zero, they add 15. |
| No test covered the overwritten entries of a gateway in the leader's process | `isolated_leader_acknowledges_no_overwritten_entry_to_its_own_gateway` |
| The test of edge payloads had never run | `both_kinds_of_replica_give_edge_payloads_the_results_of_the_model`. The draft had 5 of the 18 operations and the reference of rule version 1, so it now takes one of each tag from the model's generator. It found nothing. |

## Tests that have become weaker since

| Test | How |
|---|---|
| `capacity::backlog_of_a_stall_drains_at_80_percent_of_capacity` | [Its bound on the drain has left CI](bug-stall-on-limited-links.md#a-check-has-left-ci). |
| `overload_of_the_leaders_links_keeps_the_throughput_and_a_short_queue` | It passes only since it [adds what the feeds displace](bugs/overloaded-links-degrade-their-receiver.md) to what is ordered. 14.9 MB/s now pass a bound of 17, which 0.4.0 met without that. |
| `two_followers_keep_up_with_a_random_input_delay` | It passed before deferred backlogs, and is an expected failure with idle ticks. |
| `check_saturated_links` | Its clients have 40 MiB instead of 32, since one seed of 40 filled them. |
| The random runs' pair of replicas | Stricter, but skipped if the survivor's history is already discarded. Nothing counts how often. |
| The simulator's check of a restore | It compares the members' log ends with the disk, and no longer with the inventory. |
| The archive's test of apply-only replicas | It no longer asserts that those which are no workers write nothing. |
| The expected failure of slow forwarders | It searches 192 seeds instead of 48. |
| The test of a suspended machine in `faults/clocks.rs` | It resumes the witnesses before the lane node restarts, so a recovery through that node alone is untested. |

Models that had not written these changes reviewed them, by reading.

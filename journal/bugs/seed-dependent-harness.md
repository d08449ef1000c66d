# Faults of the simulator's harness

Found by a model that ran the scenarios with other seeds, and seeds 100000 to 129999. None is a fault of the product, but any change that shifts the random stream could fail CI through them.

| Fault | Cause | Fix |
|---|---|---|
| `damage_that_a_restart_skips_is_found_without_any_read` aborted the test binary with 4 of 8 other seeds | It and `second_data_fault_during_a_scrub_moves_nothing_acknowledged` flipped byte 600 of a packed segment, which can be shorter | They read the length of the file's head, and flip a bit of its first entry. Their assertions are unchanged. |
| Seed 116616 failed with `node stopped` | `check_errors` expected an injected sync failure on the log, the ID index and a replica's files, but not on `generation` | It also expects one on the files of the data directory itself. It still accepts only the injected error kind. |
| `power_loss_of_all_nodes_under_load_loses_nothing_acknowledged` failed after a change of the random stream | In none of its 30 outages had an unsynced write survived | It continues, for up to 300 outages, until one has. The first 30 and the assertions are unchanged. |

The fixes cost nothing.

## Scenarios with other seeds

`LANECAST_SEED_OFFSET` from 100 to 1000, in steps of 100, on the eight scenarios that had failed with some seed:

| Scenario | Failed | Verdict |
|---|--:|---|
| `fleet_that_is_slow_everywhere_holds_no_elections` | 4 | Two bugs of the system, [fixed](resignation-under-overload.md) |
| `replicas_apply_what_their_links_carry_if_that_is_half_of_the_stream` | 2 | Open. One replica used 88% or just under 90% of its link, against 90%; the cause is not isolated. |
| `node_with_too_little_cpu_gives_up_its_lanes` | 1 | Open. The lane moved after 265 ms, and the p99 was 269 ms against 250. |
| The other five | 0 | |

The two open ones are misses of the system's speed, so their limits stay. `node_with_too_little_cpu_keeps_the_latency_bound_with_every_seed` and
`replicas_use_their_saturated_links_with_every_seed` are expected to fail. Each starts with a failing seed, and continues with others.

# A backlog changes its source without gain, and leaves a paused one late

Closed by [pull from any holder](../pull-from-any-holder.md).

- **Found by** a model reviewing changed tests.
- **Cause.** A replica tries another source to tell a shared lag from one source's. A backlog adds 500 ms to the silence timeout, because its messages may share a slow link.
- **Tests.** `lag_that_all_sources_share_causes_no_failover` and `paused_source_of_a_backlog_is_left_within_100_ms`.

| Attempt | Outcome |
|---|---|
| No extension of the timeout | The paused source is left in time, but `replicas_apply_what_their_links_carry_if_that_is_half_of_the_stream` fails |
| A lane stays with an exhausted source while all subscribed sources have a backlog | Lanes still move, and `slow_source_of_a_replay_is_left_although_all_lanes_wait_for_it` fails |
| No extension for a member that has sent all its entries | The paused source is left in time, and the scenarios of `failover` pass. The simulator's `sources` and `fan_out` did not finish within 110 s on 4 cores, so it is unverified. |

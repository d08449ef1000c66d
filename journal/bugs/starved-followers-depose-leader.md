# Starved followers deposed or degraded a healthy leader

**Found by** a model reading the logs of [a run on 180 machines](../time-budget.md#the-12-minutes). That these causes explain its 329 re-elections is an inference.

**How it showed.** A group with almost no starvation had 130 elections. In another run, a healthy leader gave its three lanes to its two starved followers, and the order stalled for 2 s.

**Cause.** A node whose input stalled reported all peers as silent, and so confirmed any follower's suspicion. A leader took the lateness of its appends at two followers for its own.

**Fix and cost.** See [stable leaders](../stable-leaders.md).

**Tests.** `followers_and_observers_whose_input_stalls_depose_no_leader`, `lane_settles_on_its_only_member_without_a_late_input` and `fleet_with_moving_starvation_changes_few_leaders`.

# A new node was degraded for a sync that had long completed

**Found by** a model testing clusters under stress. The symptom was known: most first starts logged `node degraded cause=disk`, and
`overload_is_refused_as_busy_and_ends_without_a_restart` then failed in about one run of four.

**How it showed.** A new lane node without lanes made one sync of 3 to 23 ms, reported a disk lateness that grew without limit, and never became
healthy. With three or four lane nodes, that report also set the fleet's lateness, so a leader that became 700 ms late kept its lanes.

**Cause.** The `Identity` record of a new, emptied or copied directory was counted as submitted, but had no write token, and only tokens advance the
count of synced records. The disk's timer therefore ran until some lane wrote its first record, which at a first start is the wait for the first election.

**Fix.** `HostContext::queue_records` is the only way to submit records, and always adds a token.

**Failed attempt.** `29bb843` took the first sync for slow, and ignored lateness until half of the peers had reported. That hid only the shorter waits, and is removed.

**Tests.** The scenarios `slow_node::new_node_without_lanes_is_not_late` and `new_node_without_lanes_does_not_hide_a_leader_that_slows_down_gradually`.

**Cost.** None.

# Tests that failed by chance

A model reviewing the tests repeated those that use real time, up to six test processes at once on 4 CPUs. Most
runs also stopped a test and all of its processes for 100 to 500 ms, every 0.8 to 6 s on average. No failure was
traced to the product, and no limit was changed.

## Changed tests

| Test | How it showed | Cause | Change |
|---|---|---|---|
| Both tests of `python/tests/test_epochs.py` | The statement test failed in 3 of 30 runs: the epoch kept the order below position 0, not 1 | The cluster stopped right after an acknowledgement. A leader logs a position in a later entry, and `restore --new-epoch` prints the first position that *may* be lost. | They wait for 50 more commits in each lane, because `status` shows no order point |
| The tests of `epochs.rs` that call `back_up_cluster`, and `cold_backup_restores_the_order_up_to_its_position` | By reading | The same | They wait until each lane node has synced an entry that states the end of the order |
| The scripts of `reproductions/operations` | By reading | Each took one of 254 subnets at random, with fixed ports, and up to seven run at once | A bound socket reserves the subnet |
| The scripts of `reproductions/clients` | By reading | The same, with 64,516 addresses | The address is derived from the process ID |
| `either_end_closes_a_link_once_the_certificate_of_the_other_has_expired`, `a_session_ends_once_its_certificate_has_expired` | The first timed out in 1 of 21 runs, before its link was open | Probably its certificate of 5 s expired during the set-up | Only then is the set-up repeated, with twice the lifetime. Both pass with injected delays of 3.9 to 6 s. |
| `stopped_replica_and_slow_subscriber_do_not_grow_their_peers` | The subscriber read an end of file in 1 of 4 runs | A replica closes a tail that answers no ping for 10 s. If the first frames were empty, the subscriber has read all bytes by then. | A read may fail if the replica has logged that cause |
| `silence_within_a_frame_is_measured_from_its_last_byte` | It failed with an injected stall of 1.8 s | It counted its own stall as silence, with a margin of 0.8 s | It counts timer ticks and skips missed ones |
| `a_tail_frame_that_takes_longer_than_the_deadline_arrives_unless_it_stops` | By reading | The second cluster's files were written within the first tail's deadline of 2 s | Both clusters are created first |

## Unchanged tests that failed

- These need the CPUs that CI gives them. Each missed its bound in its one run beside two other clusters on 4 CPUs:
  `nine_hundred_banks_reconnect_together`, `one_fault_of_each_kind_keeps_every_promise_and_is_linearizable` and
  `lasting_loss_of_a_gateway_an_aggregator_or_a_follower_delays_no_posting_past_the_bound`.
- `transactions_in_the_log_of_the_leader_only_are_ordered_once` failed in the same conditions, and passed 8 of 8 runs
  beside one cluster. Its leader must log 20,000 transactions in the 800 ms before it resigns.
- Three tests of the link emulator get `EINTR` from a read with a timeout after `SIGSTOP`, which CI does not send them.

# A retry storm of 8 s took all replicas down for minutes

- **Found by** a model testing overload.
- **Symptom.** 600,000 postings/s were each retried 11 s later, after their results had left the gateways' caches. All replicas then used 100% of a CPU, applied nothing for
  4 to 20 s at a time, and had not recovered 90 s after the last client had exited.
- **Cause.** Each gateway sent up to 65,536 open lookups to three replicas every 100 ms, also those in flight and those of closed sessions. A replica answered every copy before
  it applied anything, and verified a block up to three times per position. Its silence emptied the caches, so that new results needed lookups too.
- **Fix.** A gateway has one request of 2,048 ascending positions at each replica, divides new positions between the two current ones, and drops those of closed sessions.
  Unanswered positions go to the replicas in turn, one request at a time. A replica keeps a gateway's last two requests, which also bounds those of version 0.4.0,
  starts none after 4,096 positions in a pass, and verifies a block once for the positions within it.
- **Result.** 9 gateways and 3 replicas on 8 CPUs of a busy machine, 15 to 35 s after the storm:

  | Build | CPU of the replicas | Longest gaps in delivery |
  |---|---|---|
  | 0.4.0, one run | 76 to 83% | 1.9 to 3.2 s; no replica was ready |
  | Fixed, one run | 10 to 11% | 0.12 s |
  | Fixed, with two pauses of a replica, one run | 8 to 10% | 0.12 s |
- **Tests.** `lookup_is_not_repeated_at_a_busy_replica_and_ends_with_its_session` and `repeated_lookups_take_a_bounded_part_of_a_pass_and_only_the_last_ones_are_answered`.
  `unanswered_lookups_do_not_block_later_ones` required 65,536 positions per renewal; it now requires that the one replica with a result is asked within eight passes.
- **Cost.** A lookup goes to one replica instead of two. If that has just failed, the result takes 200 to 400 ms longer.

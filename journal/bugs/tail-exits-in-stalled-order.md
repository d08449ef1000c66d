# A following tail exited while the whole order was stalled

**Found by** a model testing [the fix for isolated nodes](subscription-stays-on-isolated-node.md). With two of three lane nodes paused for longer than the timeout, `lanecast tail` exited with 2, also that of
0.4.0, and a Java subscription threw. On a cluster of 0.4.0 they waited.

**Cause.** A replica without rounds could not tell a stalled order from its own isolation, and assumed the latter.

**Fix.** While it is stalled and has tails, a replica asks one replica of each other region for its position every 250 ms, with the existing request for hashes. If a majority of the regions answers,
its own included, the highest answer counts as the end of the order, and tails at that end get the frames of an idle order. If all replicas are in one region, each is a failure domain, and up to 8 are asked.
No client changes. The replica still ends each tail after 2 s, so a client still finds a replica that advances.

**Rejected.**
- Reading again after each timeout: it hides an unreachable archive and an isolated node, and does not help deployed clients.
- Idle frames from every stalled replica, with an HTTP node that ends its streams now and then: a client that reaches only an isolated region would wait without any error.
- Asking the aggregators: they run on the lane nodes, so a lost majority of those would still look like a cut.

**Tests.** `stalled_order_is_idle_only_while_a_majority_answers_and_is_not_ahead`, and on real processes `node_keeps_sessions_for_payments_and_reports_that_it_is_cut_off`.

**Cost.** During a stall, four small requests per second from each replica with tails to each other region.

**Limit.** If the replicas of half of the regions are lost too, the others see exactly what an isolated minority sees, and tails fail at their deadline. A sole replica has no peer to ask, and always presents the order as idle.

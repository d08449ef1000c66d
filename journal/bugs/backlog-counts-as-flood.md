# A large bank stayed throttled for as long as its own backlog

[Admission by measured queue delay](../queue-delay-admission.md) has since narrowed the limit below to banks with about half of the transactions.

**Found by** a model testing under stress. With a quarter of the postings retried after 10 s, new payments waited 10 to 20 s at a tenth of the capacity. A bank with 65% of the load
did not recover from a stall.

**Cause.** One late interval made a dominant, backlogged bank a flood, which ends only with the backlog. A flood is slowed while the latency is 5% above the usual one, which
is 2 ms, and an ordinary load varies by more. Its floor, a fifth of the throughput, is in cost, so for old IDs it was a few hundred per second. The bank got less than its load.

**Fix.** A gateway keeps each client's usual rate, from the times without a backlog. A client is due that rate during a stall, and 1.5 times it while backlogged. It is not slowed as a flood
until it has got what was due.

**Rejected.** A wider tolerance raises the other banks' p99 beyond 20% in a real flood ([credit](../credit.md)). A flood that ends after a fixed time does so too, at each restart.

**Tests.** The scenarios `admission::late_retries_below_the_capacity_do_not_delay_new_postings` and `admission::backlog_of_a_dominant_bank_drains_after_a_stall`.

**Cost.** While a bank catches up, and if 1.5 times its usual rate overloads the cluster, the others have the latency of an overload.

**Limit.** A gateway knows only the rate that it has carried. A bank that is new to it, or that exceeds 1.5 times its rate, gets 30 to 50% of the spare capacity once it causes a queue.
If it needs more, its backlog grows: `admission::backlog_of_a_bank_without_a_usual_rate_drains` is an expected failure. The backlog is in the client, so the gateway sees a flood.
No target that was tried passes both that scenario and the limit of 20% on the others' p99 beside a flood (simulated, one seed):

| A flood's target above the usual latency | The p99 after 7 s, limit 250 ms | The others' p99 beside a flood |
|--:|--:|--:|
| 5% | 3.3 s | +11% |
| 10% | 2.6 s | +19% |
| 15% | 1.6 s | +21% |
| 25% | 0.5 s | +28% |

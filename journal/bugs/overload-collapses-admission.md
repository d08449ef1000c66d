# Overload with one fault stopped delivery for seconds

**Found by** a model testing overload, on `7601c1c2`.

| Trigger | What happened |
|---|---|
| The disks limit the throughput, the banks offer 2.5 times that, and one lane node restarts | Timeouts made the gateways' windows grow. Gaps of 3 to 9 s recurred for 30 s, in 10 of 12 runs. |
| 900 banks offer 1.6 times the disks' rate, in payloads of 32 KB | Their least windows together exceeded the total one. Gaps were 3.8 to 5.1 s. |
| Under 24 MB/s, the link of one of three lane nodes falls to 0.5 MB/s | It was elected again, and nothing was applied for 3.9 to 6.4 s, in 5 of 9 trials. |

**Cause.** A restarted gateway began with a window of 16 MiB, which raised the latency above the timeouts. A timeout freed its window and gave no sample, and the resends counted as throughput, so windows grew from 3 to 890 MB.
With large payloads, each bank could forward one record whatever the total window was. The third case concerns the rules for moving leaders.

**Fix.** [Credit from each leader](../leader-credit.md), which also has the cost.

**Tests.** `credit::restart_at_three_times_the_capacity_keeps_the_throughput`, `credit::many_banks_with_large_payloads_take_turns_within_the_credit` and `credit::resends_do_not_follow_requests_that_are_still_queued`.

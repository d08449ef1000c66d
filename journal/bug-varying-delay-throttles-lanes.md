# Open: a varying delay shrinks the lanes' credit below a light load

A regression against 0.4.0, from the [leaders' credit](leader-credit.md). No fix has been tried.

- **Found by** a model testing the speed changes on processes, before the last changes of the commit window.
- **How it shows:** one of three lane nodes is down, and the delay from east to west is 250 ms higher for 0.7 s of every 1.4 s, without a bandwidth limit or loss. Three banks send 1,000 tx/s of 1.5 kB each.
  No answer is wrong, and the rate returns within seconds of the trigger's end.

| Run | The west bank's tx/s | Its worst latency |
|---|---|---|
| Two runs | 100 to 500 | 19.4 and 14.9 s, growing |
| Before `upgrade finalize` | 0 to 1,600 | 9.7 s |
| Without the delay, and with 150 ms | 1,000 | 0.2 and 0.5 s |
| 0.4.0, two runs | 1,000 | 0.8 and 0.7 s; the other banks had 6.4 and 1.6 s |

With all members up and that delay in both directions of all links between lane nodes, the worst latency was 4.2 and 2.7 s, against 1.0 s on 0.4.0.
On heavily oversubscribed CPUs, it was 18, 27 and 32 s against 6, 19 and 16 s; that case was not isolated.

- **Cause, by reading** `crates/lane/src/commit_window.rs`: the base is the least delay, so the varying part counts as a queue. A saturated window is the mean rate times the base and 90 ms.
  If the mean delay exceeds that, the rate falls with each round trip, although that does not shorten the delay. The leaders logged 120 to 440 kB/s per lane, at a demand of about 1,000.
- **Design:** bound the window from below by a share of the peak rate, or take a probe's high delays into the base.
- **Test:** `varying_delay_beside_an_absent_member_throttles_no_lane` is an expected failure. The simulated p99 is 9.1 s, against a bound of 2 s. It is 0.16 s without the delay, and 1.4 s with a constant one of 250 ms.
  Dropping `AppendLimits` changes nothing, so the cause is not that of [the starved follower](bug-varying-delay-starves-follower.md).

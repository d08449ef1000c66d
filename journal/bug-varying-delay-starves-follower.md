# Open: a varying delay stops a follower's replication

A regression against 0.4.0, from the [input limits](append-limits.md). No fix has been tried.

- **Found by** a model testing the speed changes on processes, on a saturated machine.
- **How it shows:** the delay into one of three lane nodes is 250 ms higher for 0.7 s of every 1.4 s, without a bandwidth limit or loss, at 800 tx/s of 10 kB. That node falls behind, so its lanes have two copies.
  The delay then ends, and another member is killed. A loss of 5%, pauses of 0.3 s in every 0.4 s, and a random delay of up to 150 ms caused no backlog.

| Run | The follower's backlog | Time without an acknowledgement |
|---|---|---|
| Four runs of 70 or 140 s | 237, 216, 324 and 4 MiB | 3.28, 1.86, 3.22 and 0.30 s |
| Without the delay | 0 | 0.13 s |
| 0.4.0, two runs | 0 | 0.09 and 0.43 s |

- **Cause, by reading** `crates/lane/src/input_controller.rs`: each 30 ms with an excess delay sets the capacity to the received rate, which results from the previous limit. A delay that is not this node's queue thus takes it to 16 kB/s within one period.
  The recovery needs 1.7 s without an excess. A delay counts as that of the path only after 1 s and twice the delay, and each low delay restarts that.
- **Design:** bound the capacity from below by the highest recent rate, or decrease it once per feedback delay, and only if the previous decrease shortened the queue.
- **Test:** `follower_with_a_varying_input_delay_keeps_up` is an expected failure. After 14 s, the simulated follower lacks 13.4 s of a lane, against a bound of 1 s. It lacks 0.26 s with a constant delay of 250 ms,
  and 0.02 s if its `AppendLimits` are dropped, which confirms that the limits are the cause.

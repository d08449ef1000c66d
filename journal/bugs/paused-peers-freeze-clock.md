# Peers that paused and died froze a healthy node's clock

**Found by** a model testing clusters under stress.

**How it showed.** Two lane nodes each hung for 1.5 s, resumed and died, at any distance in time. A third then ticked once in 8 s, and the order stalled
for the 30 s observed although every lane had a majority. It also happened after the first had been removed from the cluster.

**Cause.** A resumed node answers all queued rate probes with one reading of its clock, which looked like a rate of 0.001. The rate of a silent peer never
expired, and the peers were selected only at the start. Two such peers outvoted the node's own clock.

**Fix.** A peer reads its clock between the sending of a probe and the arrival of the reply, which bounds its rate whatever the delays. A scale moves away from 1 only
if those bounds exclude 1 in two consecutive spans. Probes that overlap in time give one sample. A silent peer supports only the scale in force, and each revision of the cluster
file selects the peers again.

**Failed attempt.** Bounds that include the whole round trip need 2 s to prove a drift of 10% across 80 ms, which failed `stopped_or_drifting_clock_delays_no_other_lane`.
The propagation time is now subtracted: the shortest sample, and at most the cluster file's `rtt_ms`.

**Tests.** The scenarios `clocks::peers_that_pause_and_then_crash_change_no_clock_rate` and `wrong_clock_of_a_crashed_peer_has_no_vote`, and the tests in `calibrated_clock.rs`.

**Cost.** A drift that is small against the variation of the round trip is corrected after up to 16 s instead of 0.75 s, or is left to the round clock.

# A round trip across a pause advanced the round clock

**Found by** a model reading the code, and then shown in the simulator.

**How it showed.** A new revision of the cluster file during a pause of a root aggregator moved the round clock ahead by half the pause: 0.46 s for 0.8 s.
Retention is counted in rounds, so that shortened `log_retention_s`.

**Cause.** Half of the shortest round trip is added to each clock that is exchanged. After a start or a revision, the first samples could all span one pause.

**Fix.** A round trip is used only once a second sample has started after the first one ended. Samples above 1 s are ignored.

**Test.** The scenario `clocks::round_trip_across_a_pause_does_not_move_the_clock`.

**Cost.** The first measurement is ready one exchange later. Across a round trip above 1 s, clocks follow each other without a correction for the delay.

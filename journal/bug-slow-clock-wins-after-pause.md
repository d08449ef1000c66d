# A wall clock that was behind won after a pause

**Found by** a model checking a record of clients' requests.

**How it showed.** One of three lane nodes was down, and another's clock was 10 minutes behind. After a pause of 3 s or a cut of 5 s, commit times stood still.

**Cause.** Of two clocks, a node takes the one nearer to the last median. It forgot that median after 2 s, and then took the earlier clock.

**Fix.** The last median does not expire. It continues on the monotonic clock, except across a gap, which may be a step of that clock.

**Test.** `wrong_wall_clock_of_one_of_two_nodes_is_not_taken_after_a_pause`.

**What remains.** A node that pauses for more than half of the other clock's error takes the earlier clock. It cannot tell that from a step of its own two clocks.

# An attempt that was lost in a one-way cut waited for its deadline

**Found by** seed 1911 of the simulator, in its phase with a persistent cut.

**How it showed.** A cut separated the only two replicas, so results were withheld and both gateways reported an outage. It also lost the client's requests to one gateway, but not that gateway's frames.
The other gateway acknowledged every new call, and an attempt on the first got no status for 15 s.

**Cause.** Three timers each missed it. The first gateway sent keepalives for a call without a result, so it was not suspected. Overdue attempts moved only to a gateway without an outage. Old duplicates got
their results from the second gateway, which reset the timer for a stall.

**Fix.** Overdue attempts also move once another gateway has given a position since they became overdue. In an outage of the whole order, new calls get no position, so their attempts still stay.

**Test.** `overdue_attempt_moves_to_a_gateway_that_reports_an_outage_but_gives_positions`.

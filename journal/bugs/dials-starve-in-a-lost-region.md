# Banks never left a lost region with many gateways

**Found by** a model testing the clients and connectors.

**How it showed.** With 64 paused gateways in the home region, calls ended as `unknown` after 30 s. Readers needed 250 ms per lost replica.

**Cause.** Nodes were dialed in rank order, and failed dials were due again before any node of another region.

**Fix.** Each pair of silent or stalled gateways moves the rest of its region behind the other regions, and gateways with fewer failures go first. A reader ranks a region last after two failures there.

**Test.** `hung_dials_of_a_large_region_do_not_delay_another_region`.

**Cost.** A reader that has left its region stays with the other one until that fails.

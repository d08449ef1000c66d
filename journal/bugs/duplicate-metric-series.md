# A node that was a replica and a relay exported seven series twice

**Found by** a model testing the operator's procedures.

**How it showed.** Each `lanecast_feed_*` series occurred twice in one scrape.

**Cause.** Both roles added them, without a label.

**Fix.** The node exports their sum. A `role` label would have changed the series of every existing replica.

**Test.** `node_that_is_a_replica_and_a_relay_exports_the_sum_of_their_feeds_once`.

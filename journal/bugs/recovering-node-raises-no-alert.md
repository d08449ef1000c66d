# A node that was stuck in its recovery raised no alert

**Found by** a model testing the operator's tools, which delayed the reads of a starting node.

**Cause.** Until its roles ran, the node answered scrapes without any `lanecast_role_ready` series.

**Fix.** It exports 0 for each of its roles.

**Test.** `recovering_node_exports_that_its_roles_are_not_ready`.

# A node that died while degraded made the fleet count as slow

**Found by** a model reading the code.

**How it showed.** With three lane nodes, one dead node's last report made `is_fleet_slow` true for good. No degraded node then handed over its lanes or sent its clients elsewhere.

**Cause.** The count of degraded peers included reports of any age.

**Fix.** It counts only peers that were heard in the last 800 ms, as the fleet's lateness does.

**Test.** `peer_that_dies_while_degraded_does_not_make_the_fleet_slow`.

# The replica of a region that was cut off stayed ready

**Found by** a model testing the operator's procedures.

**How it showed.** `/health/ready` was 200 for 25 s at position 3, while the head reached 6,003.

**Cause.** Any message counted as contact, and the region's own aggregator kept repeating its old head.

**Fix.** Only a summary with a new round counts, for gateways too. A root aggregator compares its head with the round clock.

**Test.** `reproductions/operations/isolated_replica_is_ready.py`.

**Cost.** While the whole order is stalled for over 2 s, none of these roles is ready.

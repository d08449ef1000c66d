# `init` put the majority of a five-member lane into one region

**Found by** a model testing the operator's procedures.

**How it showed.** With 1, 3 and 2 lane nodes per region, lanes got 1, 3 and 1 members, and the loss of one region stopped the order.

**Cause.** When the intended region had no node left, the least loaded node was taken, whatever its region had or would get.

**Fix.** That fallback prefers a region that gets no majority, counting the members still to be placed. Existing cluster files keep their lanes; `lane move` corrects them.

**Test.** `no_region_gets_a_majority_of_five_members_if_the_fleet_allows_that`.

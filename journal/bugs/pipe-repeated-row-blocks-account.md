# A row that failed twice on a pipe blocked its account for good

**Found by** a model testing the clients and connectors.

**How it showed.** Two copies of a credit failed in one outage. Debits of the account were withheld although the credit was then posted.

**Cause.** The second failure overwrote the first in the map by ID, so no repetition cleared the first copy's claims.

**Fix.** Failed rows are keyed by ID and operation. The earlier of two copies represents both, and an acknowledgement of either clears it.

**Test.** `one_acknowledgement_releases_the_dependents_of_all_copies_of_a_posting`.

# Open: `node replace` for a one-member lane stops the order

**Found by** a model testing the operator's procedures.

**How it shows.** With a copy of the data directory, the new machine never votes.

**Cause**, from reading the code. A copy waits for a majority of other members, and the command does not check the member count.

**Fix.** None has been tried.

**Test.** `reproductions/operations/one_member_replace.py`.

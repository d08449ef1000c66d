# Open: a move whose target members are all drained does not end

**Found by** a model testing the operator's procedures.

**How it shows.** The lanes keep four voters, and no message names the cause.

**Cause**, from reading the code. The leader that must leave finds no successor that is not drained.

**Fix.** None has been tried.

**Test.** `reproductions/operations/move_to_drained_members_never_ends.py`.

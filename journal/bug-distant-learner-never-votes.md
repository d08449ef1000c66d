# Open: an emptied member at a round trip of 350 ms does not vote under load

**Found by** a model checking the clients' record under faults.

**How it shows.** It stays a learner until the load stops.

**Cause**, from reading the code. Its promotion requires a lag below a fixed time, which the round trip alone exceeds.

**Fix.** None has been tried.

**Test.** `reproductions/record/distant_learner_never_votes.py`.

# An emptied member at a round trip of 350 ms did not vote under load

**Found by** a model checking the clients' record under faults.

**How it showed.** It stayed a learner until the load stopped.

**Cause.** Its replies had to be within 300 ms of the leader's log, which the round trip alone exceeded. The same limit applied to the end of a move, and to the return of a lane.

**Fix.** The limit is the round trip plus 200 ms, and at least 300 ms. A removed member keeps its incarnation until it is beyond the limit for twice its own longest round trip.

**Test.** `distant_member_is_replaced_moved_and_leads_under_load`.

**Cost.** At a round trip of 80 ms, a member retires 60 ms later.

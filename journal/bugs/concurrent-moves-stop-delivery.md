# A crash during two moves stopped replicas

**Found by** a model testing the operator's procedures.

**How it showed.** A replica applied nothing for 11 s while the head advanced.

**Cause.** Feed routes named only the target members of the moves. The old members, which alone had the entries, were in no route.

**Fix.** The routes of replicas, relays, tails and the archive's writer end with the lane's latest former members, at most as many as it has members. Their reports of a
trimmed log are ignored, since a retired member has no later entries either.

**Test.** `replicas_read_from_the_old_voters_while_the_new_members_have_no_log`. On processes the gap fell from 11 s to 1.4 s.

**Cost.** A consumer loses about 500 ms at each source that lacks the entries: first the learners, then any retired member.

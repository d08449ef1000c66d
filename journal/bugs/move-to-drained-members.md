# A move whose target members were all drained did not end

**Found by** a model testing the operator's procedures.

**How it showed.** The lanes kept four voters, and no message named the cause.

**Cause.** A leader never removes itself, and it handed its lane only to a member that was not drained.

**Fix.** A leader that a move has replaced hands over to a drained member if all members are drained.

**Test.** `move_of_the_leader_ends_although_all_members_are_draining`, and `reproductions/operations/move_to_drained_members_never_ends.py`.

# A one-way link to a new leader cost a posting over 2 s

**Found by** the scenario that holds all 64 states of the links between three nodes with all roles. Its limit had been raised from 2 to 3 s.

**How it showed.** The old leader could send to one follower and hear only the other. The new leader was elected after 1.03 s, and the posting's next attempt was lost in a one-way link.

**Cause.** A gateway used any leader that it heard, and learned only from its request timeout of 1 s that the leader did not hear it. Every later posting paid that second too.

**Fix.** Each lane node's probe states whether the last one was answered. After 300 ms and a round trip of unanswered probes, the gateway treats that node's lanes as leaderless, so its clients
resend through another gateway at once. The probes also run before a node leads.

**Rejected on paper.** A shorter request timeout is close to the queueing delay that admission permits.

**Test.** `nodes_with_all_roles_deliver_in_every_link_state_with_a_connected_majority`, with its original 2 s.

**Cost.** One byte in a probe.

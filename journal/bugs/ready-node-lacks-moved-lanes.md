# A node with a cluster file from before a move was ready without its new lanes

- **Found by** a model testing the operator's procedures.
- **Symptom.** A lane node lost its disk, and started with the old file and its own backup, or empty but twice. It hosted 3 of its 6 lanes, the cluster was ready, and stopping the next node stopped the order.
- **Cause.** Only a process that started with an empty data directory took its peers' moves. `status` checked only the members that a node reported.
- **Fix.** Every starting node takes the moves, since it cannot tell a backup from its current directory. It ignores those of an earlier epoch, which a restore may have undone, and, unless it
  was emptied, those of a lower revision. `status` requires every member that its cluster file lists.
- **Test.** `starting_node_takes_moves_and_their_new_members_from_a_peer` and `node_takes_no_move_from_an_older_peer_or_after_a_reload` in `transport`;
  `node_without_a_member_that_the_cluster_file_lists_is_not_ready`.
- **Cost.** A peer with a stolen key that is not yet revoked can give moves to any node that has reloaded no file and dials it for the first time, not only to an emptied one. The reply with a
  peer's changes has the epoch. `status` with a file from before a move never reports `is_ready`.

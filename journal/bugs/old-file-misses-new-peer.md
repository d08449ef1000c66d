# A member with an old cluster file never reached a replaced peer

- **Found by** a model testing the operator's tools, in 2 of 2 runs of each form.
- **How it shows:** a lane node is down during `node add` and `lane move`, and returns with its disk and its old file. Or it starts with a file from before a `node replace`.
  It has no link to the new peer, so one more crash stops the order until it gets the file. The cluster is not ready meanwhile, and nothing is lost.
- **Cause:** a node with an intact directory took no moves from its peers, and no node took a changed address, so that one stolen key cannot redirect running members.
- **Fix:** every starting node [now takes moves](ready-node-lacks-moved-lanes.md), which ends the first form. For `node replace`, the addresses of peers with a higher revision become hints.
  A dial tries them if the node does not answer at its address. They are not stored, and end with a reload.
- **Failed attempt:** `b151935f` replaced the file's addresses by those of the highest revision. A model testing it stopped the order in three ways: a revision that was raised by hand
  gave a dead address to a node with the current file; a restart reverted a stored address; and the reuse of a removed node's address made the result invalid.
- **Rejected:** requiring most peers to agree. A member of three nodes reaches only one. TLS verifies the dialed node's identity, so a false hint only costs a dial.
- **Cost:** the reply with a peer's changes has every address. A dial to a stopped node that has a hint of a dead machine fails only after 5 s.
  If the old address is silent, a member with an old file needs 10 s after its start to reach the new one.
- **Tests:** `starting_node_takes_addresses_only_from_a_peer_with_a_higher_revision`, `dead_address_from_a_peer_with_a_higher_revision_cuts_no_link`,
  `starting_node_reaches_a_node_at_the_address_of_a_removed_one`, and `reproductions/operations/old_file_node_never_reaches_new_peer.py`.

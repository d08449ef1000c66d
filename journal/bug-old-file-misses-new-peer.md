# A member with an old cluster file never reached a replaced peer

- **Found by** a model testing the operator's tools, in 2 of 2 runs of each form.
- **How it shows:** a lane node is down during `node add` and `lane move`, and returns with its disk and its old file. Or it starts with a file from before a `node replace`.
  It has no link to the new peer, so one more crash stops the order until it gets the file. The cluster is not ready meanwhile, and nothing is lost.
- **Cause:** a node with an intact directory took no moves from its peers, and no node took a changed address, so that one stolen key cannot redirect running members.
- **Fix:** every starting node [now takes moves](bug-ready-node-lacks-moved-lanes.md), which ends the first form. For `node replace`, it also takes the other nodes' addresses from the peer
  with the highest revision above its own. A node that has reloaded its file takes none.
- **Rejected:** requiring most peers to agree. A member of three nodes reaches only one. TLS verifies the dialed node's identity, so a false address can only cut a link, as a false revocation already can.
- **Cost:** the reply with a peer's changes has every address.
- **Tests:** `starting_node_takes_addresses_only_from_a_peer_with_a_higher_revision`, and `reproductions/operations/old_file_node_never_reaches_new_peer.py`.

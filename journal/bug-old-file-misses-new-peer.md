# Open: a member with an old cluster file never reaches a replaced peer

- **Found by** a model testing the operator's tools, in 2 of 2 runs of each form.
- **How it shows:** a lane node is down during `node add` and `lane move`, and returns with its disk and its old file. Or it starts with a file from before a `node replace`.
  It has no link to the new peer, so one more crash stops the order until it gets the file. The cluster is not ready meanwhile, and nothing is lost.
- **Cause:** a node with an intact directory took no moves from its peers, and no node takes a changed address, so that one stolen key cannot redirect running members.
- **Fix:** every starting node [now takes moves](bug-ready-node-lacks-moved-lanes.md), which ends the first form. None has been tried for `node replace`.
  A node could take a changed address if the operator signed it, or if most of its peers state the same.
- **Test:** `reproductions/operations/old_file_node_never_reaches_new_peer.py`, an expected failure. With `--move` it passes.

# A removed node exited with 2 at each start

**Found by** a model testing the operator's procedures.

**How it showed.** A node that was down during `node remove` was restarted by its systemd unit every 2 s without end.

**Cause.** Only a running node treated its removal as a regular stop.

**Fix.** At a start, an unlisted node that has credentials and a used data directory exits with 0. A misspelled name still exits with 2.

**Test.** `reproductions/operations/removed_node_restart_loop.py`.

The first fix had [a bug of its own](new-node-exits-as-removed.md).

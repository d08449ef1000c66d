# A node that restarted itself lost SIGTERM

- **Found by** a model checking a record of clients' requests, with full disks.
- **How it showed:** the node logged "stopping after SIGTERM", then "node started", and ran on. A node with a full disk passes through that state again and again.
- **Cause:** after a recoverable error, the process waits 500 ms and replaces itself. The signal went to a thread whose result nobody read any more.
- **Fix:** a signal before the error cancels the restart, and a later one exits in its handler.
- **Test:** `reproductions/operations/restarting_node_ignores_sigterm.py`.

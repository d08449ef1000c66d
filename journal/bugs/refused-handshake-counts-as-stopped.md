# A restore took nodes that refused it for stopped

- **Found by** a model reviewing the restore procedures.
- **How it showed:** with a revoked node's credentials, `restore --new-epoch` passed its check for a running cluster, and could fence that cluster's archive.
- **Cause:** only an accepted handshake counted as an answer.
- **Fix:** a refused certificate or hello, a busy node and a reply of another version count too.
- **Test:** `restore_counts_nodes_that_refuse_its_certificate_as_running`.
- **Cost:** another cluster that listens on most of the lane addresses blocks the command.

# Processes from before a restore kept serving the discarded order

**Closed:** [a restore](../restore-manifest.md) now refuses unless an old majority is fenced or revoked.

- **Found by** a model auditing the promises.
- **How it showed:** restored nodes refused an earlier process, but that process went on answering, and with a majority acknowledging, every client with the old cluster file.
- **Cause:** a process learned of a restore only from its own cluster file.
- **Fix:** a restored node's refusal of a link names its restore, and a replica sees the ID in the archive's head. A process that meets a later epoch in
  either way refuses all clients and incoming links, until its cluster file lists that epoch or it restarts.
- **Tests:** `earlier_processes_that_reach_a_restored_node_refuse_their_clients` and `earlier_replica_that_finds_a_later_epoch_in_the_archive_refuses_its_clients`.
- **Cost:** one more reply to a hello, between nodes only. A restored node that is started at the address of a live cluster's node stops that cluster. To abandon a restore,
  its segments must be moved out of the archive.

## What remains

- **A process that reaches neither.** All that it receives is what it would receive if the other nodes were down and no restore had happened. With a
  majority of each lane it must then order, so no rule can stop it. `earlier_majority_that_reaches_nothing_of_the_restore_acknowledges_nothing` is expected to fail.
- **A client with a later file** is refused, but changes nothing else. Nothing signs its claim, so one bank could otherwise stop the cluster.
- **Passing the news between earlier processes** was rejected by reasoning: one replica with a wrong `archive_url` would stop all nodes, and a rolling restart would not clear it.

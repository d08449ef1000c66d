# A repeated restore gave a voter its vote back

**Closed:** [one restore manifest](../restore-manifest.md) has replaced this mechanism, and its limits.

- **Found by** a model testing the restore procedures.
- **How it showed:** two of three lane nodes were restored and acknowledged ten transactions. One lost its disk while the other was down, and
  was restored again together with the late third. Those two elected a leader, and acknowledged other transactions at the same positions.
- **Cause:** the command took "no segment after the restore's" for "has not run", but no replica writes a segment before its replay has ended. The
  restore of a cold backup had no guard at all, so a backup that was extracted again days later voted too.
- **Fix:** each lane node is restored once per generation. Before its directory can vote, the command creates the marker
  `restored-voters/GENERATION-NODE`: conditionally in the archive, and on the node's machine. Either one makes a later command refuse.
  It also refuses a directory as `init` wrote it, which is no backup and would vote with empty logs.
- **Tests:** `archive_restore_spares_an_idle_cluster_starts_no_epoch_on_damage_and_gives_one_vote` and
  `cold_restore_fences_the_archive_of_a_stopped_cluster_and_gives_one_vote`.
- **Cost:** every lane node of a restore from the archive needs write access to it.

## Why the nodes cannot decide it

The restored node and the late one hold exactly what two first restores hold, and the only node that knows better is down. A restore must work with
a minority away, so no rule among the nodes separates the two cases. Treating a restored directory as a copy once a peer has seen an election was
rejected by reasoning: incarnations are per node, so nodes that start a moment late would leave their other lanes without a majority.

The same argument bounds the fix. A cold backup that is extracted again on a new machine without the archive meets no marker, and neither does one of
an epoch that an earlier release has started. The directory is then a disk that was rolled back in place, which only the recovery peers can recognize.
The command has the same files and gets the same answers as in that node's first restore, which must succeed. `second_cold_restore_without_any_marker_reassigns_no_position` is expected to fail.

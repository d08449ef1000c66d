# An interrupted restore could not be repeated

**Closed:** [one restore manifest](../restore-manifest.md) has replaced this mechanism, and its limits.

- **Found by** the author of the [voter markers](second-restore-of-a-voter.md), who stated it as a cost.
- **How it showed:** a command failed between creating the marker and completing the directory. Each repetition was refused, so the node had to start empty.
- **Cause:** nothing tied a marker to the directory for which it was created.
- **Fix:** the directory stores the marker's nonce first, and loses it with the write that lets it vote. A directory with that nonce has not voted, and may be completed.
- **Tests:** `archive_restore_spares_an_idle_cluster_starts_no_epoch_on_damage_and_gives_one_vote` and `cold_restore_fences_the_archive_of_a_stopped_cluster_and_gives_one_vote`.
- **Cost:** one more synced write per node.

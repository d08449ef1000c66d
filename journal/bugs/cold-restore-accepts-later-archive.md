# A cold restore accepted an archive from after the backup

**Closed:** [one restore manifest](../restore-manifest.md) has replaced this mechanism, and its limits.

- **Found by:** an intermittent failure of `cold_backup_restores_the_order_up_to_its_position`, and a model testing the restore fixes.
- **Symptom:** `restore --new-epoch` succeeded, and all replicas then reported that the archive "is not of this cluster's order". On a spare
  machine that reached no node, the same command fenced the archive of a running cluster.
- **Cause:** the command fenced any head. The test leaves one replica running on purpose. If that replica has read no segment from after the
  backup, the archive's copy looks unchanged to it, so it takes over and appends the discarded order before the fence exists.
- **Fix:** the command refuses an archive that ends more than 2 s of rounds after the backup's logs, or that grows within 3 s. If it is given most members of a lane, one of them must also hold the
  archive's last entry (`cold_restore_refuses_an_archived_entry_that_a_majority_lacks`).
- **Tests:** `cold_restore_refuses_an_archive_with_segments_from_after_the_backup`. The older test now waits until its running replica has read
  the archive's end, which it had required of any replica only.
- **Rejected:** a takeover only while the order advances. A replica that survives the lanes could then not archive its last transactions.
- **Limit:** one node's logs may end before a correct archive, since nodes do not stop at one instant. Its directory and the archive are then the same as with a
  later archive, so a command that sees only those cannot decide. Hence the 2 s. Within them, the replicas
  report the foreign end and do not use it.
- **Cost:** 3 s for a cold restore with an archive.

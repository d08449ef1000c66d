# A restore that failed stopped the archiving of a live cluster

- **Found by** a model auditing the promises, and shown by one testing the restore procedures.
- **How it showed:** `restore --from-archive --new-epoch` on a spare machine failed on a missing block. The live, idle cluster never archived again.
- **Cause:** the command appended its segment before it read the archive, and its only sign of a live cluster was a growing archive.
- **Fix:** it reads and checks the whole archive first, while it fills its own node. It also dials the lane nodes with that node's credentials, before
  and after the scan, and refuses while a majority of every lane answers. A cold restore does the same before its fence. Fewer processes do not block a
  restore, since a forgotten one must not.
- **Test:** `archive_restore_spares_an_idle_cluster_starts_no_epoch_on_damage_and_gives_one_vote`.
- **Cost:** the other machines begin only after the first has read the archive, which doubles that part of the outage. A failed first command is
  repeated with `--new-epoch`. A lane node that is silent rather than down delays each check by the 5 s of a handshake.

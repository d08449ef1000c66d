# A directory that `rsync` had rolled back voted

- **Found by** a model testing the [recognition of `cp -a`](bug-old-disk-votes.md).
- **How it showed:** after `rsync -a` of a backup over the directory, its fingerprint was unchanged, so only the recovery peers could notice.
- **Cause:** `rsync` skips the identity file and `overwrite-marker`, whose sizes and times are equal.
- **Fix:** it replaces each changed file of the log with a new one and sets the old modification time. A file of the log that was born after the marker, and
  modified before its own birth, now renews the marker.
- **Test:** `replaced_log_file_changes_the_fingerprint_for_good`.
- **Cost:** one `stat` per file of the log at each start.
- **Limit:** `rsync --inplace`, `rsync` without `--times` and a file system without birth times leave what a rollback in place leaves.

# A directory that `rsync` had rolled back voted

Its limit is closed by [disk proofs](../disk-proofs.md).

- **Found by** a model testing the [recognition of `cp -a`](old-disk-votes.md).
- **How it showed:** after `rsync -a` of a backup over the directory, its fingerprint was unchanged, so only the recovery peers could notice.
- **Cause:** `rsync` skips the identity file and `overwrite-marker`, whose sizes and times are equal.
- **Fix:** it replaces each changed file of the log with a new one and sets the old modification time. A file of the log that was born after the marker, and
  modified before its own birth, now renews the marker.
- **Test:** `replaced_log_file_changes_the_fingerprint_for_good`.
- **A gap in that fix,** found by a model testing it: `rsync --delete` of a backup of 0.2.0 removes the marker. A directory without one now counts as a copy if the newest
  file of its log is one. Older files do not count, since an earlier release may have run on a restored backup.
  The test is `replaced_log_file_without_a_marker_changes_the_fingerprint_unless_it_was_continued`.
- **Cost:** one `stat` per file of the log at each start.
- **Limit:** `rsync --inplace`, `rsync` without `--times` and a file system without birth times leave what a rollback in place leaves.

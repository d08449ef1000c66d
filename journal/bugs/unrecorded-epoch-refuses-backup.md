# A backup from just after a restore was refused

**Closed:** [one restore manifest](../restore-manifest.md) has replaced this mechanism, and its limits.

- **Found by** a model reading the restore code.
- **How it showed:** a lane node was stopped within 100 ms of its first vote after a restore. The next `restore` called its directory "of another epoch".
- **Cause:** the command took the directory's generation from `epochs`, which a thread writes when it next polls the node's status.
- **Fix:** it takes it from `generation`. Until the [backup check](slightly-later-directory-votes.md) has passed, which is durable before the first vote, the logs count as those of their previous generation.
  That holds for the first lost position too. A late `epochs` now only lowers that position after a forced recovery, which is safe.
- **Test:** `cold_restore_admits_a_node_that_was_stopped_before_it_recorded_its_epoch`, which removes the file.

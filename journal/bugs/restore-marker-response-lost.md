# One lost response of the store made a restore unrepeatable

**Closed:** [one restore manifest](../restore-manifest.md) has replaced this mechanism, and its limits.

- **Found by:** a model testing the restore fixes.
- **Symptom:** S3 stored a voter's marker and the connection dropped. The repeated request got 412, and the command refused that node for the epoch.
- **Cause:** the marker was empty, so the command could not recognize its own.
- **Fix:** the marker in the archive holds a random nonce, which the command reads back after a conflict.
- **Test:** `repeated_marker_write_succeeds_only_with_the_same_nonce`.
- **Cost:** one read after a conflict.

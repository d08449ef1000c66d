# A checkpoint's load erased the replica's own results, or failed for an earlier manifest

- **Found by** a model testing [checkpoints as a source](../checkpoints-as-a-source.md), which had introduced the first bug.
- **How it showed:**
  - With one damaged result part, a returning replica zeroed 100 kB of its result log. That was the last copy, so 100 of 100 retries had no result.
  - With a damaged manifest between the pruned start and the newest checkpoint, no replica gave a balance.
- **Causes:** a skipped part was overwritten whole, since the file may hold blocks of a discarded order. An unreadable predecessor ended the search for a checkpoint.
- **Fix:** a skip keeps the blocks below the replica's confirmed position that no restore has assigned again. A load falls back to a checkpoint before the damaged manifest, or if that is pruned, leaves the results through it missing.
- **Tests:** `skipped_results_keep_the_own_blocks_that_no_restore_has_assigned_again`, `replicas_start_beside_a_damaged_manifest_before_the_newest_one`.
- **Not changed:** a running replica takes no statements or results from checkpoints before a damaged manifest, until a copy of that is put back.

# `archive checkpoint` accepted a wrong `id-hash-key`

- **Found by** a model testing the backups.
- **How it showed:** with one flipped bit in the scheduler's key, `checkpoint` and `prune` succeeded, and no lane node could restore the archive.
- **Cause:** the ID of a cluster that 0.2.0 or earlier created has no check value, so only the previous checkpoint was compared with the key.
- **Fix:** the archive records the check value of most copies in the operator's directory, or else of most lane nodes that answer. `checkpoint` and `prune` compare
  their key and the newest checkpoint with it, and refuse if nothing confirms a key.
- **Rejected:** a check value in each segment: replicas write those, and do not have the key.
- **Test:** `checkpoint_and_prune_require_the_confirmed_key_of_a_cluster_id_without_a_check_value`.
- **Cost:** the first checkpoint of such a cluster needs two copies of the key, or a running lane node.
- **`verify`** called such an archive valid. It now compares the newest checkpoint that it has reached with the record, or else with most copies beside its cluster file, in the same test. With neither it cannot check the key.

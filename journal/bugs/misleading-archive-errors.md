# Five faults of `prune` and `verify`

Models found them while testing the backups and the object store. None lost data, but the documented remedy for the first two would have.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A missing manifest of a pruned archive was reported as a missing segment 0 | The search read only the listed manifests | It also reads the one that the start marker names | `missing_manifest_of_a_pruned_archive_is_named` |
| `verify` beside a prune reported damage | It read the start marker once | It begins again if the marker has moved | `verification_continues_at_the_start_that_a_concurrent_prune_sets` |
| Over 16 consecutive missing segments hid the rest of the archive from a tail | The search gave up there | It doubles its step, and bisects to the end of the run | `long_run_of_missing_segments_hides_only_its_own_positions` |
| A killed writer's `NAME#1` files outlived every prune | `object_store` does not list them | The prune walks the directory | `prune_removes_the_staged_files_before_the_start` |
| A prune without permission to delete retried for two minutes | `DeleteObjects` reports a denial within a successful response | Each deletion is a plain `DELETE` | None in CI |

A prune of a directory now lists each tree once more.

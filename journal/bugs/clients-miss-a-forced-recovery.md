# Clients missed the epoch of `lane recover`

- **Found by:** a model testing the fix of [calls that span a restore](calls-span-a-restore.md).
- **How it shows:** after a recovery that lost acknowledged rows, a running `submit` sent their dependents, which became permanent overdrafts. A waiting call reported its lost position with the new result.
- **Cause:** the reply to a pipeline's hello had only the epoch of the generation, which a recovery keeps. Gateways and `http` nodes also keep running through a recovery.
- **Fix:** the reply has the last epoch, for `http` nodes too, and a gateway closes the session when that increases. `submit` stops only if it has received a position, so two gateways with different files do not stop a new one.
  An `http` node replaces its pipeline, and answers `unknown` for the positions of its unfinished batches.
- **Cost:** a recovery that loses nothing also stops a running `submit`. Each client's first HTTP submission after a recovery can be refused as `unavailable`.
- **Tests:** `recovery_stops_only_a_pipeline_that_has_a_position`, `a_recovery_ends_the_sessions_of_pipelines`. No test covers the HTTP answers.

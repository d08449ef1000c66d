# `node remove` accepted the last running full replica

- **Found by** a model testing the operator's commands.
- **How it showed:** with two full replicas of which one was down, the other was removed without a flag. Tails and the archive stopped.
- **Cause:** [silent replicas no longer count](removal-counts-silent-replica.md), which left none, and the check knew only the case of exactly one.
- **Fix:** it names both cases. The removal of the last running replica of any kind was already refused, since no other has its state.
- **Test:** `last_running_full_replica_is_not_removed`.

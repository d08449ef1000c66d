# The simulator reported a rejected snapshot as a violation of P2

- **Found by** seed 204177, in a run of 30,000 seeds.
- **Symptom.** `violation of P2: a restore to position=3718`, 6 s after the restore of a cold backup.
- **Cause.** The check was wrong. Two replicas held a snapshot at position 3722, which the lanes had to confirm. With `log_retention_s = 0`, the third replica's
  snapshots let a lane trim that cursor first. The two [rejected the snapshot](restored-replica-serves-discarded-order.md) and took the previous one, as designed.
  They had applied and served nothing, and they then catch up from the third. The check allowed no restore to a lower position at all.
- **Fix.** It allows one only from a position that a restore has reassigned, and only while the process has been suspended since its start and has applied no batch.
  The resulting state is still compared with the oracle's.
- **Test.** `restored_replica_whose_cursor_is_trimmed_rejects_its_snapshot_before_it_serves`.
- **Cost.** None; the product is unchanged.

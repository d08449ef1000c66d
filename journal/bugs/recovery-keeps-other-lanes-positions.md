# After `lane recover`, other lanes answered with positions of the discarded order

**Closed:** since [the restore manifest](../restore-manifest.md), a position that a node cannot state causes a refusal.

- **Found by** a model testing the restore procedures.
- **How it showed:** the leader of lane 0 was cut off and paused. Its successor ordered 10 payments, and lane 1 ordered 10 more. All nodes crashed, and the successor's majority and the
  replicas lost their disks. `lane recover` accepted the deposed leader. A retry on lane 1 then got its old position, and with it the result of another bank's transaction.
- **Cause:** the command tolerates 400 complete rounds after the last known commit. It [reported their positions as lost](recovery-keeps-unconfirmed-positions.md), but
  the other lanes keep those positions in their logs and ID indexes.
- **Fix:** the command asks every lane node for its batches after the low watermark, and merges them with the remaining log. It refuses if that gives another position than a
  log or a node has recorded, or if the remaining log does not confirm the low watermark.
- **Rejected:** comparing only the total at the last order point. Gateways send the same transactions to the successor, so the totals can agree while the positions in between differ.
- **Test:** `positions_that_another_lane_has_recorded_must_follow_from_the_remaining_log`.
- **Cost:** one more request in the client protocol. Such a cluster needs a restore from its archive or a backup.
- **Limit:** a node states a batch's position only while the entry that records it is in memory. The order points are always compared.

# Replicas continued an archive of another order

**Found by** a model testing the restore procedures.

**How it showed.** A replica from before a cold restore appended discarded transactions. The restored replicas continued behind them and reported no failure, and `verify` failed for good.

**Cause.** A head was checked only for its cluster ID and generation, and the writer continued at its position.

**Fix.** A replica asks a member of each lane for the entry after the head's end. That entry must chain to the head's hash, and no batch may follow within the head's round. Only such a head is continued, replayed, read by tails or reported for trimming; any other is shown as `ARCHIVE FAILS`. Replicas also stamp segments with their epoch's ID, and append a missing fence.

**Test.** The scenario `archive_of_another_order_is_reported_and_not_continued`, and `block_is_read_only_once_a_verified_head_lists_it`.

**Rejected.** The segment's sample does not cover its last batches or its skips. A history stream from the head would never advance on a foreign one, which cannot be told from a slow lane.

**Cost.** Each reporter fetches one entry per lane and segment. A takeover, a replay and a tail into the archive wait for one round trip, and cannot start while a lane has no member that has committed an entry after the head.

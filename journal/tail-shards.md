# Shards of the tails, and statements without memos

## Problem

On 4-core machines at 1.5 million tx/s of 250 bytes, [113 of 114 apply-only replicas followed, and 0 of 6 full ones](apply-only-fleet.md). Tails, exports and statements all needed a full replica.

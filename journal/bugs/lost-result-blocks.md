# One damaged result block cost new replicas all later results

Closed by [trimming to a base snapshot](../base-snapshots.md).

- **Found by** a model testing replicas.
- **Symptom.** Two emptied replicas lacked 630 blocks, of which their donor had 629, and never became ready. Emptying one again restored the same snapshot, although the lanes had the whole log.
- **Cause.** The log had one missing range, and only its first block was requested. A donor did not record the damage that it read. Results were never recomputed.
- **Fix.**
  - Missing blocks are a set of ranges. The replica takes from each peer in turn all that it has, and a donor repairs what it finds damaged.
  - If all peers lack a block, or none has given one for 10 s, a second state applies the order from position 0. Its blocks replace the missing ones; it stops if one differs from an intact block.
  - A replica that cannot do that offers no snapshot while the lanes keep the whole order, so an emptied peer replays it.
- **Tests.** `result_repair` among the scenarios of `replica-core`, and `results_between_damaged_blocks_stay_known_and_recomputed_blocks_replace_those`.
- **Cost.** A recomputation holds a second state, shares the apply thread, and takes as long as a replay up to the last missing block.
- **Remains.** With `history = "discard"`, a block that no replica has is lost once position 0 is trimmed.

# A long stall of the low watermark stopped the cluster for good

**Found by** a model testing the core. It cut one leader off from the aggregators for 140 s, with 192 lanes. Afterwards every summary for that leader exceeded
the frame limit, and after a restart of all nodes so did every other node's.

**Cause.** A leader without summaries records no order point, so all roles kept every slot and header since then. A summary or a mark report held all of them.
The leader needed that summary to raise the low watermark, and only that could shrink the summary.

**Fix.**

| What grew | Bound |
|---|---|
| A summary | 32,768 slots, in whole rounds. The next request continues from its end. A part has no frontiers, so that no replica takes its end for the head. |
| A mark report | 640 headers. The root asks for the rest, and counts the mark once it has all. A lower limit would cut the first report of a healthy new leader, and add a round trip to a failover. |
| Headers, slots and checkpoints | A leader refuses new IDs as `busy` once its lane has 2^21 / `lane_count` batches after the low watermark, within 4,096 to 32,768 |
| The batches in a root that gets no marks of one lane | It skips to the low watermark once it is 1,024 rounds behind |

The first two also let a cluster recover whose disks are already in that state.

**Test.** The scenario `aggregators::long_stall_of_the_low_watermark_bounds_messages_and_ends_with_a_restart`.

**Cost.** If no member of one lane gets summaries, the other lanes stop admitting too: with 64 busy lanes, after 262 s. The meaning of a mark report with 640 headers has changed.

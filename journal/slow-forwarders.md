# Forwarders that send slowly

## Problem

With a fifth of 40 forwarders able to send a quarter of the stream, [other replicas lagged by seconds](pull-from-any-holder.md#still-open) with some seeds, and the test with unlimited links passed or failed with any change of timing.
The guess was that a probe does not show how much a forwarder can send, and that three forwarders per route are too few.

## Cause

A trace of each lagging replica's slowest lane and its sources showed the same two replicas in nearly every bad run: a forwarder whose two candidates were both slow, and a leaf below it.

1. While two forwarders answer, a lane does not ask a member. Both answered.
2. A stream doubles its delivery timeout while most of its lanes lag, because its own link is then the probable cause. **A forwarder's stream has one stripe, so all its lanes lag whenever its parent is slow.** Its timeout reached
   900 ms, which excludes the members again.
3. A lane counted as lagging if it lacked one entry, which on a limited link or in a tree is nearly always true. So leaves raised their timeouts too.

## Options

Simulated, as in `check_slow_forwarders`. Each figure is the other replicas' lag p99 in ms with one seed; the limit is 150. The rows are from several builds, so equal seeds do not give equal runs.

| Change | Links of 3 times the stream | Links of 1.75, without a fault |
|---|---|---|
| Before | 82, 1,295, 107, 4,472 | 94 |
| A lag needs three entries, and credit | 142, 249, 95, 3,470 | |
| That, and five forwarders per route | 194, 478, 90, 117 | |
| That, and a forwarder may also ask its predecessor | 115, 461, 550, 133 | |
| That, and a long penalty | 142, 230, 84, 3,341 | |
| Members for every consumer whose forwarders all have a penalty; a long penalty; memory of failures; no first doubling; a lag needs nine entries | 13 of 16 pass; 1,774, 3,804, 4,259 | 716, with 14.5% duplicates |
| Members for a forwarder whose *other* forwarders have one; a long penalty; memory | 125, 105, 1,487, 771 | 88 |
| That, and the replica's other lanes decide whether the forwarder's link is the cause | 110, 78, 90, 1,322 | 88, 118 |
| That, and a lag needs two entries | 60, 1,731 | 340, 145 |
| **That, and a lag needs three** | **102, 70, 61, 103** | **481, 150** |

More candidates made it worse in one combination (282 to 5,229 ms with four per route): consumers gather at the first holder that answers, and overload it.

In the last row, unlimited links give 41 to 48 ms in three runs. Links of half the stream are used as before: at least 0.93 of their rate in 16 seeds, with 0.31 to 0.40 copies across regions.

## Cost, and what remains

- **Replicas whose links carry only 1.75 times the stream lag more,** because they now move lanes where they used to wait. Seconds behind a slow peer were judged worse than that.
- A later build of the last row had 77 and **195** ms with its first two seeds. The expected failure therefore stays, and searches up to 48 seeds. While the root is the slow one, all its consumers are late at once and no forwarder holds the entries.
- On `ecea0219`, 47 of the seeds 1 to 48 had 64 to 139 ms, and seed 41 had 254. The test now searches up to 192 seeds, so that a change of timing does not hide the bug.
  [Fewer trials while most lanes lag](laggard-on-a-tight-link.md) changed nothing here.
- Not built: a forwarder can see its own congestion, as the bytes that it has sent and that its consumers' requests do not yet confirm. It could then decline probes, which would also stop the gathering.

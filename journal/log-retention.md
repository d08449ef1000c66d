# Checkpoints, packing and trimming

## Problem

A restart replayed the whole log, nothing could be deleted, and an idle cluster's logs grew by 610 kB/s against a
target of 200. All figures are from a 32-core virtual machine (virtio disk, ext4 without a journal, mounted with
`discard`) at a load average of 15 to 55.

## Where a checkpoint lives

| Option | Why not, or why |
|---|---|
| Records in the log, followed by a copy of each lane's uncommitted tail | About 10 MB per checkpoint at peak (derived), inside a sync that acknowledgements wait for. Recovery would also have to search backwards for the last usable one. |
| **A manifest beside the log, written by another thread** | The writer does nothing. The tail is read back from the log through the location index. |

That read needs the locations as they were at the checkpoint. Index files used to hold what was still valid when they
were written, which a later truncation could change, so they are now a function of their segment alone. The manifest
does not list the segments, because it is rewritten every 5 s; readers load index files backwards on demand.

| History at 100,000 tx/s, one node | 10 s | 20 s | 40 s | 80 s |
|---|---|---|---|---|
| Restart with checkpoints, s | 0.39 | 0.69 | 0.79 | 0.65 |
| Without | 0.33 | 0.55 | 0.70 | 1.07 |

The gain is small at these sizes. A checkpoint waits for the ID index's flush, up to 10 s, and only one is pending at
a time, so a restart replays up to about 20 s and one segment. Longer histories were not measured.

- **Wrong guess: any deleted segment boundary will do as the start of the log.** A follower behind that start needs a
  checkpoint. With the leader's latest one it would lack entries that no snapshot covers yet. The log is therefore
  trimmed only to stored checkpoints, one of which is kept per segment.
- **Wrong guess: damage in skipped segments can wait until it is read.** 10 of 1,000 simulator seeds lost a lane. A
  node with a flipped bit restarted and voted, a second member was wiped, and copying its log made the first one find
  the damage and discard its directory. The full replay had been a scrub. A start is now followed by one at 16 MiB/s,
  and the simulator counts a damaged node as faulty until it ends.

## Idle growth

A segment that is mostly not batches is sealed at 1 MiB, and rewritten lane by lane without padding, hashes or repeated
skips. 1 MiB of an idle log becomes 160 to 290 kB.

| `workloads/idle.toml`, all data directories | kB/s |
|---|---|
| Before, logs only (`round-timing.md`) | 610 |
| Packing segments in which stored records are under half; stopped after 385 s | 268 |
| **Packing segments in which batches are under half**; 600 s, with a full disk for about 20 s | 161 |

**Wrong guess: an idle log is mostly padding.** On seven of nine nodes it was. The other two stored most of their
skips, 131,072 in a segment of 14 MB, so their segments counted as full.

A fixed 1 MiB would make 11,000 files a day (derived), so the size rises to 16 MiB over the first 480 segments.

## Deleting and reusing segments

A C program ran nine threads, each writing 480 kB with direct I/O and `fdatasync` every 5 ms, 887 MB/s in all. A tenth
thread disposed of four files of 256 MiB during each 1 s run. Cells are ranges over three alternated runs, or six
where a variant was in both series.

| Writers | Old files | Sync p50, ms | Sync p99, ms |
|---|---|---|---|
| Append | None | 1.7-2.3 | 2.5-8.0 |
| Append | `unlink` | 1.7-2.5 | 12-34 |
| Append | Truncated by 8 MiB | 1.8-3.1 | 4.6-21 |
| **Append** | **Truncated by 2 MiB, pausing as long as each step took** | 2.2-2.3 | 4.8-7.6 |
| Append | The same by 1 MiB | 2.1-2.2 | 3.9-7.0 |
| Into unwritten extents | `FALLOC_FL_ZERO_RANGE` | 2.0-2.3 | 15-20 |
| Overwrite | None | 1.1-1.2 | 2.0-2.4 |
| Overwrite | Filled with zeros | 1.1-1.3 | 2.0-2.6 |

| Without pauses, 600 kB writes | MB/s of log | Sync p99, ms |
|---|---|---|
| Append | 1,900-2,180 | 5.1-9.0 |
| Overwrite | 3,250-3,850 | 2.3-5.5 |
| Overwrite, and as many bytes of zeros | 1,860-2,380 | 15-18 |

Steps of 2 MiB free 760 to 1,140 MB/s per thread.

Overwriting is faster, by 0.8 ms and 60%, but recovery tells a torn group from a damaged one by sectors of zeros. In a
reused segment a lost sector holds old data, so a flipped bit in the last group would be cut off as a torn write.
Zeroing first keeps that rule and the 0.8 ms. It loses the gain in throughput and doubles what the device writes, which
a machine that syncs 100 MB/s cannot spare. Segments are therefore not reused, and neither form was built in the product.

Not tried: a checksum of each old sector, stored before the reuse, would identify lost sectors at the cost of reading
the segment instead of writing it.

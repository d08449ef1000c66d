# The write-ahead log

## Problem

An acknowledgement waits for a sync in every lane, so it sees the slowest node's write and sync. At
1 to 1.5 million tx/s, nine nodes on one disk each sync 0.5 to 0.7 MB every 5 ms. When idle they sync
just as often, with 21 skips each time. Recovery must discard a torn write, but never synced data.

All figures come from a 32-core virtual machine (virtio disk, ext4 without a journal) that was busy
with other builds and tests. Differences below about 0.3 ms are within its noise.

## How to write

A C program ran nine threads, each appending to its own new file every 5 ms, all at the same instant.
The variants alternated, three runs of 200 writes each. Cells are the range over the runs, in ms.

| Variant | 480 kB: p50 | p99 | 720 kB: p50 | p99 | Kernel cores at 720 kB |
|---|---|---|---|---|---|
| Buffered | 3.1-4.1 | 9.6-13.8 | 3.4-5.2, fell behind | 6.9-10.2 | 2.9-3.2 |
| Buffered, `fallocate` | 2.9-3.2 | 6.5-8.3 | 3.0-3.4 | 5.0-7.4 | 1.0-1.1 |
| Direct | 3.7-3.9 | 6.1-9.9 | 4.2-4.9 | 9.1-12.1 | 0.5 |
| Direct, huge pages | 2.5-2.7 | 5.4-8.9 | 2.6-3.0 | 4.2-6.5 | 0.3-0.6 |
| Direct, huge pages, `O_DSYNC` | 2.7-2.9 | 7.1-13.5 | 2.5-3.1 | 3.5-7.2 | 0.5 |
| Direct, huge pages, `fallocate` | 2.8-3.0 | 9.2-10.1 | 2.5-2.9 | 3.6-7.5 | 0.3-0.5 |
| **Direct, huge pages, 4 KiB boundaries** | 2.4-2.9 | 6.9-12.2 | 2.2-3.0 | 3.9-7.5 | 0.4-0.5 |
| The same with `fallocate` | 2.6-2.9 | 6.8-8.5 | 2.1-3.0 | 3.7-8.3 | 0.4-0.6 |

- **Wrong guess: direct I/O is faster than buffered.** From ordinary memory it was slower, by 0.7 to
  1.5 ms against buffered I/O with `fallocate`. A plausible cause is that the page cache writes from
  large folios, while a direct write needs one DMA segment per 4 KiB page. One `madvise(MADV_HUGEPAGE)`
  on the buffer gained 1.2 ms at 480 kB and 1.8 ms at 720 kB, which is the largest single gain here.
- **Wrong guess: `fallocate` helps.** It helps buffered writes and does nothing for direct ones, so there
  is none. Small clusters stay small, and the file length is evidence for recovery. A file system with
  a journal was not measured.
- `O_DSYNC` gained nothing over `fdatasync`.
- Ending writes on 4 KiB boundaries gained about 0.15 ms in median p50, which is within the noise but
  had the same sign at both sizes. Groups of 128 KiB or more do it, for 0.4% more bytes at peak.

The finished log has a p50 of 1.9 to 2.2 ms at 876 MB/s ([runs](runs/components.md)). Those runs include a
roll-over on every node, and their slowest syncs took 3.9, 4.8 and 8.4 ms. Two other runs had stalls of
66 and 85 ms, the second at only 12 MB/s and without a roll-over; their cause was not identified.

## Idle growth

Nine nodes at 200 syncs a second write 7.4 MB/s with 4 KiB groups, and 0.92 MB/s if each group fits
one 512-byte sector (derived; the second figure was then measured). One-sector writes had a p50 of
1.2 ms, against 1.4 ms for 4 KiB. Rewriting the last sector in place would be smaller still, but puts
synced records under a write that can tear, so it was not tried.

A stored skip takes about 40 bytes, so 21 do not fit. Dropping only the constant fields leaves about
22 bytes, which stops fitting as indexes and rounds grow. A skip that follows a skip with the next
round is fully determined by it, so it is written as its lane number alone. The location index then needs
nothing for it either: a reader fetches the stored skip that starts the run and derives the rest.

## Torn write or damage

A bad group followed by a valid one is damage, because a group is written only after the previous
sync. The last group is the hard case. Options:

| Option | Why not, or why |
|---|---|
| Always truncate a bad last group | A bit flip silently removes a vote or an acknowledged entry |
| A second write that confirms the group | Doubles the syncs in the acknowledgement path |
| A checksum in every sector | Batches would have to be split into 508-byte pieces to be written, and joined to be read |
| Torn if some sector is all zeros | Files are never overwritten, so a lost sector reads as zeros; but so does a client's payload of zeros |
| **Torn if more sectors are zero than the header states** | Exact for bit flips; costs one early-exit scan per sector |

The header checksum covers the group's offset and a random number from the identity file, so a
client cannot place a valid header in a payload and turn a torn write into reported damage.

A missing last segment is detected without a manifest: the last group of a segment carries a flag, and
is written only after the successor's name is durable. The flag costs no extra write.

## Recovery speed

The first version read through the page cache and recovered at 350 to 710 MB/s in five of six runs.
`dd` showed the same: 380 to 620 MB/s buffered, and 1.3 to 2.3 GB/s direct. Direct reads of 16 MiB
into huge pages gave 2.9 to 3.3 GB/s. They also bypass pages that a failed `fsync` left marked clean.

## Entry locations

A dense index would take 4,300 entries a second per node, or 6 GB a day at 16 bytes each (derived). Each sealed
segment's locations therefore move to a file. Recovery reads every segment anyway, so it rewrites these
files; they need no sync and no format of their own. A recovery that skips old segments will need them
to be durable and self-describing; `log-retention.md` records that change.

## Checks of the tests

Each of these faults was inserted by itself, and `cargo test -p lanecast-storage --test wal` failed:
no sync after a group; no truncation of a torn group; no sync after that truncation; no sync before a
rename; no directory sync after it; any zero sector taken for a torn write; no check for later segments.
Power loss was tested only on the simulated disk.

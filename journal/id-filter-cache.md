# The ID filter cache: disk filters in memory, word by word

## Problem

Once the runs' filters no longer fitted in memory, [a filter on disk](id-index.md#beyond-the-memory) replaced them, and every new ID cost one read. The memory then held
only the filters of the newest runs, and saved no read at all. This machine's disk gave 62,000 to 74,000 new IDs/s; the aim was three times a node's share of the peak, 136,000, at a p99 of 10 ms.

## Roofline

At 1.5 million tx/s on 33 nodes, a node has 6 lanes and leads 2. It inserts 136,000 IDs/s and looks up 45,000. A filter of `b` bits per key passes at least `2^-b` of the absent keys, and a Bloom filter `2^(-0.69 b)`.

| | 10 billion IDs | 24 hours at peak |
|---|---|---|
| Records on the node; in the lanes that it leads | 0.91; 0.30 billion | 11.8; 3.9 billion |
| Bits per record in 4 GiB: all lanes; led lanes only | 38; 113 | 2.9; 8.7 |
| Fewest reads per new ID: all lanes; led lanes only | 0; 0 | 0.13; 0.002 |
| The same with a Bloom filter | 0; 0 | 0.25; 0.015 |

So 10 billion IDs need no design at all, and after a day it matters more *which* lanes get the memory than which kind of filter they have.

## Options

For 24 hours and 4 GiB, of which the newest runs' filters take about a fifth. Only the first and the last were built; the other figures are calculated.

| Option | Reads per new ID | Cost |
|---|---|---|
| The disk filter alone | 1.0 | |
| The same with `io_uring` or more reader threads | 1.0 | The disk is the limit: the lookups already keep hundreds of reads in flight |
| The page cache holds the disk filters of the led lanes | 0.7 | A page saves reads in proportion to its size, and a filter exponentially. Merges evict it. |
| A binary fuse or ribbon filter per run, all lanes | Over 1 | 30 runs each pass their own share, which costs about 3 bits per key |
| The same, led lanes only | 0.1 | A takeover meets 30 runs without filters. Building costs 75 to 86 ns per key at each of four merges. |
| One ribbon filter per led lane | 0.01 | It is static: each spill reads all 34-byte records again, 1,100 bytes and 2.5 µs per new ID. It cannot shrink for a takeover. |
| Folding the disk filter to fit | 0.10 at 6 bits, 0.6 at 3 | 8 bits per key are too many for a small filter, and sizes only halve |
| **The first words of each block of the disk filter** | 0.05 to 0.06 measured | None on disk |

A key sets one bit in each of a block's 8 words, so any number of words is a Bloom filter with that many hash functions. A word costs 2 to 3 bits per key and is 28 to 39% full, which is within 13% of the best Bloom
filter of any size. It shrinks in memory, grows by a sequential read, and needs no new format. That replaced the rule that dropped the disk filters when memory sufficed again.

The index is not told which lanes the node leads: only a leader looks up IDs. A first plan counted a lane as idle after 10 s without a lookup. At night that would reload gigabytes for a few IDs, so it counts the other lanes' lookups instead.

## Results

`id_admission_benchmark`, 6 lanes, files evicted four times a second, 4 cores of a Xeon virtual machine at a **load average of 73 to 95**, on a disk shared with compilers. Runs of 3 to 14 s, old and new alternating.
The disk allowed 200 to 260 million IDs, so all figures are **scaled**: the limit has the same bits per record as a node of 8 GiB. The old limit was a quarter of the memory, and the new is half.

| Stands for | Version and limit | New IDs/s | Reads each | p99, ms |
|---|---|---|---|---|
| 10 billion | Old, 472 MB | 136,000 | 0.019, 0.021, 0.023 | 7.5, 9.6, 6.9 |
| | New, 945 MB | 136,000 | 0.002 | 119, 7.0, 9.3, 6.9 |
| 24 hours, with memtables of an eighth | Old, 43 to 45 MB | 69,200, 62,300, 73,800 of 136,000 | 0.99 | Grows |
| | New, 86 to 90 MB | 136,000 | 0.054, 0.064, 0.064 | 8.4, 11.0, 15.2 |
| | New, unpaced | 240,000 | 0.065 | |
| | New, a third lane taken over at the peak rate | 67,500 | 0.20 in the first second, then 0.16 to 0.17 | 57, 6.1, 9.8 in the first second |
| | New, with the old limit (46 MB) | 68,000 | 0.35 | 12.7 |

The last row is the cache's gain by itself. It also stands for the start of a takeover at full size, which the scaled run passes in 0.2 s: the new lane costs one read per ID, 0.37 over all three, until its
4 to 6 GB of disk filter have been read in about 10 s. The p99 of 119 ms was the first run after loading, beside a build; its cause was not traced. The p50 was 1.6 to 2.1 ms, of which the benchmark's rounds are about 1.

**Writes.** A spill rewrites the lane's filter once per 1/32 of growth: 64 to 96 bytes per new ID, beside about 150 for flushes and merges. The two runs with spills wrote 200 bytes per insert. That stays level until the uncovered
records alone fill the memory, after about four days at peak with 8 GiB. From there a new ID approaches one read again, and the writes grow with the history as before. No filter avoids that: 4 GiB is then under 3 bits per led ID.

## What went wrong

- Spills kept their old pace of a million items per second. At 1/32 a spill copies 1.5 blocks per new record, so at three times the peak they fell behind, the runs' filters took 40% of the memory, and reads rose to 0.12. They now run at eight times the insert rate.
- Covering runs sooner made every old ID cost a read per covered run, so one bank's `lookup` of an old file would have held the ID thread for 128 × 30 reads at a time. The IDs of a file are in one run, so the run of the last hit is now read first: under 2.2 reads per ID in the test.
- A retired run now loses its cover, or a week of dated IDs would dilute the current day's filter sevenfold. The price: late IDs of a retired day read each of its runs until those get their filters back.

## Copying IDs to a wiped node

The copy asked for one chunk per lane and round trip, only at ticks, at most 32 MiB/s, and indexed it at a million records per second. A chunk states where the next starts, which seemed to need a new message for a window. But keys are uniform:
requests at 31/32 of the last chunk's span overlap by 3%, the receiver cuts the overlap, and a rare hole is requested exactly. The chunks also moved to connections of their own, so appends do not wait behind them.

16.2 million IDs in 6 lanes, round trips of 30 to 80 ms, data in memory, the whole cluster on 4 busy cores at 6,000 tx/s; one run each, from the first installed checkpoint to the last closed gap:

| | Time, s | Million IDs/s | Acknowledgement p99 during the event, ms |
|---|---|---|---|
| Before | 23.9 | 0.68 | 256 |
| 16 chunks in flight, unpaced indexing | 4.0 | 4.0 | 245 |
| 32 chunks | 2.9 | 5.5 | 238 |

About 0.9 s of the last is indexing, which starts only when a lane is complete. The transfer itself ran at about 270 MB/s. It was not measured on a real link or disk. A larger window was not tried: below 10 MB/s its queue outlasts the request timeout.

## CPU of the ID threads

The aim was to approach the floor of 120 ns per transaction from 850. It was missed. Three nodes at 306,000 tx/s of 250 bytes on a busy machine, two alternating runs, ns per transaction over all members:

| | Commands thread | Flush thread | Lane thread, for scale |
|---|---|---|---|
| Before | 742, 743 | 288, 286 | 1,899, 1,877 |
| Hashing the columns without joining them, and a flush that sorts ranges of 8,192 keys | 604, 688 | 256, 298 | 1,673, 1,861 |

The first change gains about 7% of its thread. The second gained nothing, with 6 lanes or 21 (197, 202, 183 against 193, 185, 195 ns per insert in `id_index_benchmark`), and was dropped: the sort is not bound by cache misses.
What remains is flat: four hashes 300 ns, three memtable inserts 100, a lookup 70 to 225, three sorts 80, writing pages and filters 100 and more. The hashes are arithmetic that the format fixes. Keeping the leader's hashes
for its insert would save about 75 ns, and no hash table for followed lanes about 60; neither was built.

# The ID index: a specialized LSM tree in place of fjall

## Problem

A node at peak inserts 500,000 IDs a second and looks up 170,000, nearly all absent. The look-ups are on the
acknowledgement path and share a thread with the inserts, so a call should not exceed about 1 ms. The CPU budget is 0.15
core at 333,000 inserts/s: 450 ns per insert, including a third of a look-up and all background work. The disk is shared
with the write-ahead log, and is the scarcest resource.

All figures are from a busy 32-core AMD EPYC virtual machine (load average 2 to 23) with ext4, and are single runs unless
two values are given. Workload: 21 lanes, calls of 16 look-ups and 48 inserts, files in the page cache.

## fjall 3.1.14

One keyspace, 18-byte keys, 16-byte values, write batches, a 256 MiB cache, 20 million IDs, unlimited rate.

| | fjall, tuned | This index, unlimited rate | This index, 333,000/s |
|---|---|---|---|
| Inserts/s | 197,000 | 7.2 million | 333,000 |
| CPU per insert | 6,820 ns | 250 ns | 419, 421 ns |
| Cores at 333,000/s | 2.27 | | 0.14 |
| Insert call, p50 / max | 128 µs / 160 ms | 1.7 µs / 0.7 ms | 2.7 µs / 2.8 ms |
| Look-up call, p50 / max | 87 µs / 235 ms | 4.6 µs / 0.2 ms | 5.3 µs / 2.4 ms |
| Write amplification | 5.8 | 1.3 (merges unfinished) | 1.7 |
| Peak memory | 521 MiB | 222 MiB | 230 MiB |

"Tuned" is pinned and unpartitioned filters and indexes, no compression, and manual journal persistence. With default
keyspace options the run had not finished after 9 minutes and was stopped: it had read 5.8 TB from the page cache in 2.7
million calls, presumably whole filter blocks that the cache did not retain. Other settings, such as partitioned filters
or a keyspace per lane, were not tried: the inserts alone took 2.9 µs each, six times the whole budget.

## Design

- **No log.** The lanes' logs already hold every record, so the manifest only says how far each lane is durable.
- **One flush file for all lanes, merges per lane.** A memtable per lane would need 21 times the syncs. Merging all lanes
  at once would need 21 times the temporary space, and would mix lanes that may later move to different machines. The
  cost is that an idle lane could retain a shared file, so level 0 is merged by file age.
- **Computed page addresses.** Keys are uniform, so pages filled to 120 of 127 records on average replace fence keys. This
  costs 6% of disk and leaves the filters as the only memory that grows.
- **One worker, in steps.** Jobs take turns, so a long merge cannot delay a flush, and the manifest has a single writer.
- **Pacing by the insert rate.** Nodes with equal load flush at the same time, so a fixed limit that is high enough for
  a rebuild would be a burst on a shared disk. The effect on the write-ahead log's latency is not measured yet.
- **Buffered writes with `sync_file_range`.** Direct I/O would make each false positive a device read on the lane's
  thread. The price is visible: allocating page cache pages was 18 to 20% of all CPU samples. Direct I/O was not built.

### The filter

| 700,000 / 11 million sorted keys | Bits per key | Build, ns per key | Probe, ns | False positives |
|---|---|---|---|---|
| `xorf` BinaryFuse16 | 18 | 75 / 86 | 7 / 55 | 1.4e-5 |
| `fastbloom`, 8 hashes | 24 | 16 / 105 | 11 / 45 | 4e-5 |

Both are more accurate than the split-block filter that was chosen (about 1e-4 at 24 bits). But a key is written two or
three times, so their build alone would take 35 to 55% of the budget at scale; both build in memory; and neither can
shrink afterwards. With a block index that rises with the key, the build is a stream (the whole run writer, filter
included, takes about 11 ns per record), a probe is one cache line, and halving a filter is an OR of adjacent blocks.

## Optimization

The first version took 675 ns per insert. The guess had been that the filter probes would dominate. They were only half of
a look-up: the other half was the three memtables, whose hash tables were 7/8 full, so that false tag matches caused
chains of dependent cache misses. Two alternating runs of each version, 40 million IDs at 2 million/s:

| Change (cumulative) | Look-up, ns per key | CPU per insert, ns |
|---|---|---|
| First version, with mimalloc | 808, 808 | 619, 555 |
| Hash tables at most half full | 679, 644 | 579, 496 |
| One loop per stage; flushed memtables are searched only after a filter match | 403, 420 | 409, 463 |
| A pass that only loads the filter blocks, before they are tested | 384, 316 | 418, 368 |
| Bucket sort in the flush (removed again) | 340, 307 | 434, 361 |

The bucket sort saved about 8 ns per insert in the profile, less than the noise, for 25 lines.

**Huge pages.** With mimalloc, `insert_batch` had a maximum of 24 to 25 ms in four concurrent runs, even at 2,000
inserts/s. The cause was the first write to a huge page of a memtable. The records moved to a mapping of small pages and
the tables are written at start-up: the maximum at 2,000/s fell to 37 µs. Maxima of 2 to 6 ms remain under load; they
were not traced, and may be preemption on the busy machine.

**Fan-in.** At 40 million IDs, fan-in 8 against 16 gave 275 against 350 ns per look-up, and a write amplification of 2.18
against 2.09. By calculation, 8 rewrites a record once more by 1 billion IDs (4.6 against 3.5). The disk is scarcer than
the CPU, so the default is 16.

## Second round: CPU inside a node

Nine nodes at 1 million tx/s spent 1.3 cores on the index, and the aim was 0.6. A profile of a node differed from the
benchmark's: wake-ups, hashing of batches that had left the cache, and memtable inserts led it, ahead of look-ups.

| Change | Measured by itself |
|---|---|
| Tag and record index in one 4-byte slot, in place of `hashbrown`'s two arrays, with the slots loaded ahead | Insert: 46 to 65 ns per key before, 22 to 27 after |
| One bucket sort for flushes and, by windows, for merges; filter blocks encoded by words | Worker: 102 to 112 ns per insert before, 70 to 80 after |
| A prefetch instruction in place of loads through `black_box` | Filter probes; look-up: 174 to 209 ns per key before, 115 to 119 after |
| Prefetching 2 KiB ahead while hashing a batch | Not measured by itself |
| `twox-hash` for the payload hash: the compiler vectorizes `xxhash-rust`'s loop badly | 40 ns per hash before, 23 after |
| `write_u32` for the client ID in SipHash (not adopted) | 14.4 against 14.3 ns |

The first three rows are three alternating runs of 14 million IDs at 2 million/s; together, 258 to 279 ns per insert became
159 to 172. The bucket sort had been rejected above. It pays now that merges share it and the rest is cheaper.

Wrong guess: the hash's 11% of the profile would be cache misses. Its share did not fall with the prefetch; it was arithmetic.

In a cluster of three nodes at 100,000 tx/s (load average 32 to 45), both threads together took 538, 666 and 680 ns per
insert before, and 407, 518 and 524 after all changes but the hash: 23% less. About 500 wake-ups a second weigh three times
more there than at the peak. Not built: hash tables only for the lanes that a node leads, which would save about 15 ns
and delay a takeover; and hashes inside entries, which would add 9% to the log.

## When memory is short

Measured before the huge-page change. "Evicted" means that the files were dropped from the page cache every 0.5 s.

| IDs | Filter limit | Page cache | Inserts/s | Look-up call, p99 |
|---|---|---|---|---|
| 10 million | not reached | evicted | 500,000 (paced) | 121 µs |
| 10 million | 15 MB, half of the need | evicted | 3.6 million | 132 µs |
| 20 million | 30 MB, half of the need | warm | 5.8 million | 51 µs |
| 5 million | 0 | warm | 930,000 | 166 µs |

These are means over a growing index with few runs, and overstate what a large index would reach.

## Checking the tests

The crash test records, before every file operation, what a process crash or a power loss could leave, and recovers from
each image. Removing any one of the five syncs of a commit (flush file, merge file, manifest, directory before the rename,
directory after it) makes it fail.

## Beyond the memory

The filters had a fixed limit of 3 GiB. Past it they were dropped, and a lookup read one page per run: 4,400 to 7,300 inserts/s at 200
million IDs. A node at the peak needs 45,000 lookups/s. The device, probed with `posix_fadvise` and `pread` on the busy machine:

| Reads in flight | 1 | 4 | 16 | 64 | 256 | 1,024 |
|---|---|---|---|---|---|---|
| Reads/s | 2,600 | 8,200 | 13,400 | 35,800 | 63,500 | 95,600 |

So two things were needed: about one read per ID, and about a hundred reads in flight. A gateway's request has a few IDs, so the ID
thread now answers all waiting requests in one call. The queue depth then rises with the load, without a second thread or `io_uring`.

The options for one read were compared by calculation; only the last was built. `N` is the record count, and `F` the records whose
filters fit in memory.

| Option | Bytes rewritten per `F` new IDs | Verdict |
|---|---|---|
| Read every old run concurrently | 0 | 4 to 30 reads per ID |
| Merge all old runs of a lane into one | 37 `N` | At `N` = 30 `F`, 150 MB/s on the log's disk, and space for a second copy |
| Interleave the runs' own filters in one file | 3 to 10 `N` | A page has 63 blocks and each run wastes one or two, so it fails at about 30 runs |
| **One filter on disk for all old runs** | 1.5 to 3 `N` | Survives merges and purges, and reuses the filter format. A retry of an old ID reads every covered run. |

The write cost still grows with `N`, 12 to 25 times more slowly than with merges. Spills at their lowest speed keep up to about `N` = 140 `F`.

Measured with `id_admission_benchmark`: 200 million random IDs, 21 lanes, a limit of 60 MB (24 bits for a tenth of them), files evicted four times a
second, load average 37 to 50, no LTO, runs of 15 s. Each new ID comes with two more inserts.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Unpaced, new IDs/s | 63,200 | 48,600 | 55,000 |
| Reads per new ID | 1.018 | 1.018 | 1.019 |
| At 45,000/s, ms from due to answered: p50 / p99 | 2.9 / 19 | 2.6 / 29 | 2.5 / 11 |

The device delivered 3.6 to 3.8 KiB per ID, so about a tenth of the reads hit pages of the last 250 ms. That share falls as the index grows.

200 million IDs have no run of the highest level that a billion have. With a fifth of the memtable (`--memtable-record-count 183500`), they have the same
shape. Three runs at a load average of 42 to 57 then gave 65,900, 54,800 and 42,800 new IDs/s unpaced, at 1.013 to 1.016 reads each. All three
paced runs held 45,000/s, with a p99 of 15 to 35 ms. The disk was shared with compilers and other benchmarks. Loading took 162 s, wrote 23 GB and
needed at most 7.6 GiB.

### Time-ordered IDs

A run's newest hour alone would let one bank with a wrong clock disable the skipping for all, so a run stores four ranges of hours. Which
hours are current is taken from level 0, not from a clock. Dropping old filters for good would let late IDs cost a read per run for ever;
a run therefore gets its filter back when it has been read in vain as often as the filter has pages. Spilling old runs instead would have
rewritten the disk filter every hour for IDs that never need it.

With 5 million UUIDv7 IDs per hour and no limit, the filters had 124, 120, 98, 97, 93, 90 and 82 MB from 48 to 100 million IDs, against
300 MB for random IDs, and a new ID cost no read. The floor is the 16 flushes of level 0 and the merged runs that reach into them.

### Cost at the peak

Three alternating runs of 14 million IDs at 2 million/s: 185, 186 and 188 ns per insert before, and 188, 196 and 193 after. Half of that benchmark's
records have random hours, so the test of a run's hours was mispredicted. Without branches: 196, 187 and 178 before, and 191, 186 and 196 after, which is within
the noise. A lookup tests the hours only after a filter has matched.

## In the simulator

A map had stood in for the index. Now the worker is a function of the state and a clock, which either a thread or the simulator calls; a call that
waits for a flush runs the steps itself. With memtables of 4 to 256 records, 600 seeds took 85 s of CPU against 76. Of 1,000 seeds, 923 merge, 564 spill,
233 purge, 195 retire a run and 475 kill a process inside a step. 10,000 seeds found no fault in the index. One failed with chunks of 16 records, which at one per round trip of 80 ms outlasted the liveness timeout; they have 64 again.

The change moved the random stream of the scripted scenarios, which showed that four of them passed by their seed. On the unchanged code, with eight seeds,
`node_with_too_little_cpu` failed six times, `leader_that_forgot_the_commit` three times, `forwarder_that_receives_late` twice and `fleet_that_is_slow_everywhere` once.

## One chunk fetcher

The copies of IDs, snapshots and results each had their own timeout, retry and change of donor. `ChunkFetcher` has the snapshot's rules, which were the most
general; the other two use a window of one. The guess was that this would delete more than it adds. It removed 40 lines from the three users and added 92: most
of each user is its store's protocol and its messages, which differ. An ID copy now asks the next donor after 0.5 s at first, in place of 1 s.

## Open

[The filter cache](id-filter-cache.md) has since removed most of the reads.

- Opening an index reads the runs' filters that fit in memory before the node starts.
- The lookups of all lanes share one thread, so a group with reads delays the others by 2 to 3 ms at 45,000 reads/s.
- The worker loads a merged run's filter in one step, which delays flushes once runs reach hundreds of millions of records.

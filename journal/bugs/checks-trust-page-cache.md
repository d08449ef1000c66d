# A prune and a node's removal trusted copies that only the page cache had

- **Found by** a model testing the backups, with a loop device that it damaged beneath cached pages.
- **Symptom.** `archive prune` deleted the blocks that a damaged ID part replaces, and the restore then failed. `node remove` removed the last intact copy of some statements.
- **Cause.** Each read-back and scrub used ordinary reads, and a file that was just written is always cached. A repeated prune also skipped all parts below its own start marker, although their blocks were still there.
- **Fix.** `DiskFile::evict_range` writes a range back and drops it from the cache. It precedes the read-backs and scrubs of statements, results and snapshots, the scrubs of the log and the ID index, and in a directory archive the reads of
  `checkpoint`, `prune`, `verify` and the replicas' block check. It rounds the range to 2 MiB, because Linux keeps a large folio that extends beyond it. A prune reads back the parts of each checkpoint that still has a block.
- **Rejected.** `O_DIRECT` would leave the cache warm, but needs aligned buffers in six readers and is not available on every file system.
- **Tests.** `requested_scrub_finds_damage_that_the_page_cache_hides`, `damage_that_the_page_cache_hides_prevents_the_verification`, `check_of_a_cached_part_reads_it_from_the_device`
  and `repeated_prune_reads_back_the_parts_that_replace_the_remaining_blocks`.
- **Cost.** Each checked byte is now read from the device once. `verify` of a cached directory took 444 to 500 ms instead of 223 to 286 ms for 512 MiB, and 34 to 47 ms instead of 24 to 37 ms for 16 MiB
  (three runs each, a development build, 4 cores of a busy machine). A segment is verified in reads of 1 MiB instead of 16 KiB.
- **Limit.** The cache of the device itself, or of a file server, is not bypassed.

# Lanes trimmed entries whose blocks were not in the archive

**Found by** a model testing stores and file systems.

**How it showed.** During a remount of 0.1 s a block was written below the mount point. Its segment was appended and the lanes trimmed, after which `verify`, `export` and `restore` failed. A block that was deleted or damaged later went unnoticed as well.

**Cause.** An append checked only the previous segment, and the replicas that confirm the archive to the lanes read only the head.

**Fix.** An append first checks that each block exists; otherwise the writer starts again from the head. One reporter per region reads and hashes every block before it lets the lanes trim. After a restart it begins where the lanes' logs do, so a restart forgets no damage. It also rereads the untrimmed segments and the whole archive in turn, at 1 MiB/s. Damage is reported to all reporters, and stops trimming while the lanes have its entries.

**Test.** `segment_is_not_appended_without_its_blocks`, and the scenarios `missing_or_damaged_block_stops_trimming_until_it_is_replaced`, `damaged_block_of_trimmed_entries_is_reported` and `second_reporter_of_a_region_checks_blocks_when_the_first_is_dead`.

**Rejected.** Stopping trimming for damage whose entries are already trimmed would fill the disks and save nothing.

**Cost.** Each region downloads the archive once, and an append makes one request per block. The effect at peak load was not measured. Damage between a block's last read and the trim is found only afterwards; no check can close that window.

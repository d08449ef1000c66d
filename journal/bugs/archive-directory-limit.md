# A directory archive stopped at some millions of blocks

**Found by** a model testing stores and file systems.

**How it showed.** On ext4, new names in `blocks/` failed with `ENOSPC` from about 6 million on, with free space left.

**Cause.** All blocks shared one directory, and so did all segments.

**Fix.** Objects whose number is 1,000,000 or more go into subdirectories. Readers also try the flat name, so earlier archives are continued as they are. A block whose name a directory refuses is stored under one of eight others, because a full `blocks/` can also refuse a new subdirectory.

**Test.** `long_archive_with_flat_names_is_continued_with_nested_ones` and `block_whose_name_is_refused_is_stored_and_found_under_another`.

**Rejected.** New top-level directories would be missed by backups that copy `segments/` and `blocks/`.

**Cost.** The bytes of objects are unchanged, but earlier releases do not find nested ones. Reading a flat object with a high number takes one more request.

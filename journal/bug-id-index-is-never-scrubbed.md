# Open: the ID index's record pages are never scrubbed

- **Found by** a model reviewing the storage code.
- **How it shows:** a flipped bit in a record page stays unnoticed until a retry or a merge reads it. Damage can thus reach every member, and none can then donate its trimmed IDs.
- **Cause:** lookups of new IDs read only filters, and the log's scrub does not cover the index. A node that finds damage deletes its whole index (`DiskIdStore::open`), without
  knowing of a donor.
- **Failed attempt:** `c870ff0` verified all runs after the start, and hourly. A model testing that change damaged a different page on each member and started all nodes, as an upgrade
  does. All three deleted their indexes within seconds, while the build without the scrub kept ordering. The scrub is removed.
- **Left to try:** keep the intact pages of a damaged index, and copy only the damaged key range from a peer. The scrub is safe after that.
- **Test:** `damaged_record_page_is_found_without_a_lookup`, an expected failure. Its first version passed without any scrub, because a merge read the page.

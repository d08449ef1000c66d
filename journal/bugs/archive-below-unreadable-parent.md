# An archive below an unreadable directory was never written

**Found by** a model testing the operator's tools.

**How it showed.** Below a parent of mode 0711, every replica reported `cannot create ...: Permission denied`.

**Cause.** Opening the archive synced its parent, which needs permission to read it.

**Fix.** That sync is skipped if it is not permitted.

**Test.** `directory_below_an_unreadable_parent_is_written`.

**Cost.** None.

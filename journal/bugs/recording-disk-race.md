# The ID index's crash test failed now and then

- **Found by** a CI run on a busy machine.
- **How it showed:** `crash_at_any_operation_leaves_a_gap_or_its_records` could not open a file that it had just listed.
- **Cause:** the test's disk released its lock before it renamed or removed a file, so another thread could record a directory that was changing. The product was not at fault.
- **Fix:** the lock is held during the modification. No assertion has changed.

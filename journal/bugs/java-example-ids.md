# The Java example merged IDs, and stopped at an expired one

- **Found by:** a model testing the clients.
- **How it shows:** in the C locale, two IDs that differ in a non-ASCII letter both print `posted`, and one is paid. One expired pending ID makes every `recover` fail before the later IDs.
- **Cause:** the JVM decodes each invalid byte of an argument as U+FFFD. The client treated HTTP 410 as a programming error.
- **Fix:** `pay` refuses an ID with U+FFFD. A `too_old` transfer is moved out of the pending directory, for reconciliation.
- **Test:** `reproductions/clients/java_example_mishandles_ids.py`.

# A failed copy of an acknowledged row withheld its dependents

- **Found by** a model testing the clients.
- **How it showed:** on a pipe, a paid row was written again during an outage. Later debits of the credited account were `unavailable` on a healthy cluster, because a bank that
  tracks its rows by ID never repeats a paid one.
- **Cause:** `Schedule` forgot a posting at its acknowledgement, so the copy counted as a new credit.
- **Fix:** it keeps a 128-bit hash of the ID and operation of the last 262,144 acknowledgements, which is twice the window. A failed copy of one of them withholds nothing.
- **Test:** `a_failed_copy_of_an_acknowledged_posting_withholds_nothing`.
- **Cost:** a hash per row and 4 MiB, and an index of those hashes from the first failure on. A copy of an older row must still be repeated, as the answers to its dependents say.

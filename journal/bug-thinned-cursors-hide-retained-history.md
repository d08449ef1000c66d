# A large file makes earlier, retained history unreadable (open)

- **Found by** a model testing the operator's procedures.
- **Symptom.** With `history = "discard"` and a retention of 120 s, a file of 600 MB made `export` report the payments of 52 s earlier as discarded. The lanes still had them.
- **Cause.** A log can be entered only at a cursor. `remove_least_useful_cursor` thins the 256 cursors by bytes, so an idle period before a burst loses all of its own, and the earlier ones are trimmed.
- **Not fixed,** for lack of time to verify a change. Thinning by the larger of the relative gaps in bytes and in rounds would limit the unreadable part to the oldest fraction of the retention.
  A complete fix needs a cursor at the lanes' first retained entries.
- **Test.** `idle_period_keeps_cursors_after_a_burst`, an expected failure.

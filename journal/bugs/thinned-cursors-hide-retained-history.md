# A large file made earlier, retained history unreadable

Closed by [trimming to a base snapshot](../base-snapshots.md).

- **Found by** a model testing the operator's procedures.
- **Symptom.** With `history = "discard"` and a retention of 120 s, a file of 600 MB made `export` report the payments of 52 s earlier as discarded. The lanes still had them.
- **Cause.** A log can be entered only at a cursor. `remove_least_useful_cursor` thins the 256 cursors by bytes, so an idle period before a burst loses all of its own, and the earlier ones are trimmed.
- **Fix.** A gap counts with the larger of its relative sizes in bytes and in rounds.
- **What stays.** The entries between a lane's first one and the next cursor are unreadable. The test bounds that part by a fifth of its age. Closing it needs a cursor at the lanes' first retained entries.
- **Tests.** `idle_period_keeps_cursors_after_a_burst`, and the expected failure `first_retained_entry_is_readable_after_a_trim`.

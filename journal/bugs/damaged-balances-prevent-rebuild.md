# Damaged balances prevent the rebuild of a later gap

Closed by [trimming to a base snapshot](../base-snapshots.md).

- **Found by** a model fixing [the same loss for transaction blocks](scrub-prevents-rebuild.md).
- **Symptom.** With `history = "discard"`, an account block or footer is damaged in the last full segment before a gap, or in one of its deltas. No peer has a copy, and its positions are trimmed.
  The gap is reported as missing for all accounts, and no longer holds the logs.
- **Cause.** The backfill needs all balances at the gap's start, and takes them only from segments.
- **Why it is open.** Reading damaged segments helps only while all account blocks are intact. An interest run needs every balance, and a segment cannot record that some accounts are unknown.
  A fix needs the balances of a retained snapshot, or a new segment format. Neither was attempted.
- **Test.** `gap_after_a_damaged_account_block_is_rebuilt`, expected to fail.

# An emptied replica was ready before its copy, if no replica had position 0

- **Found by** a model testing the fix of [the readiness of statements](ready-replica-lacks-statements.md).
- **Symptom.** With `history = "discard"` and statements enabled after a trim, an emptied replica was ready after 0.4 s without a segment. The next replacement deleted the only copy.
- **Cause.** A peer replied "pending" only if an unconfirmed or open segment contained the start of the gap. For one that started later, it replied that it had nothing.
- **Fix.** A peer replies "pending" if its next segment is unchecked, unconfirmed or unreadable without damage. After an empty reply, the replica also asks for the last position of the
  gap, which reveals an open segment without a file. The messages are unchanged.
- **Test.** `gap_is_pending_while_a_peers_unconfirmed_segment_starts_within_it` and `gap_is_pending_while_a_peers_open_segment_starts_within_it`.
- **Cost.** Such a replica can be not ready until the peer's next snapshot is confirmed.

# The crash of a snapshot's donor released the logs of a statement gap

- **Found by** a model testing the retention of statements.
- **Symptom.** With `history = "discard"`, the only statement replica took a peer's snapshot, and the peer crashed before all results were copied. When it returned 25 s later, the lanes trimmed the gap before it was rebuilt.
- **Cause.** After 10 s without results, the replica ended the backfill's feed in the same way as for a trimmed order. The gap then counted as having no source.
- **Fix.** Unless every peer has answered that it lacks the results, the feed ends with an empty group. The backfill treats that like a silent statement replica, so the gap stays pending and holds the logs.
- **Not chosen.** Keeping the feed open would stop the backfill from copying the segments of other peers.
- **Cost.** If the donor never returns and no other replica has the results or the statements, trimming waits until the donor is removed.
- **Tests.** `history_without_results_ends_with_an_empty_group_only_while_a_peer_is_silent`, `gap_is_pending_while_only_a_silent_peer_may_have_its_results`.

# A gap in the statements was reported as lost while a peer had it

- **Found by** a model reading the backfill of statements.
- **Symptom.** With `history = "discard"`, a replica answered `HistoryUnavailable` for a range that it copied a few seconds later.
- **Cause.** A peer that was silent, tied, or had not confirmed the segment yet counted as one that lacks it.
- **Fix.** A donor says when a position is yet to be stored or confirmed, and a tied one does not answer. A gap is final only once every peer has said that it lacks it.
- **Test.** `gap_is_not_final_while_a_peer_is_silent_or_has_not_confirmed_its_segments`.
- **Cost.** While a statement replica is down, its peers' gaps stay `unavailable`. The reply between replicas has changed.

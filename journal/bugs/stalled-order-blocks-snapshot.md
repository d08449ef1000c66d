# An empty replica took no stored snapshot while the order was stalled

- **Found by** a model that checked clients' records under faults.
- **Symptom.** With `history = "discard"` and a lane without a majority, it stayed at position 0.
- **Cause.** A fresh snapshot was cheaper, but is taken at a round after the head.
- **Fix.** Once the first request has failed and the order is still below its round, the replica takes a stored snapshot.
- **Test.** `replica_behind_the_trimmed_log_takes_a_stored_snapshot_while_the_order_is_stalled`.

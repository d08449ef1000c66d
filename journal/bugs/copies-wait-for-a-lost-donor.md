# Copies of a snapshot never served after their donor was lost

- **Found by** a model reading the code.
- **Symptom.** The donor died before it had agreed with its copies. They served nothing even after it was removed or started empty, if a replica of another state machine ran.
- **Cause.** An [unconfirmed copy](ties-and-copies.md) needed the agreement of a serving peer, or of all peers. No peer served, and such a replica never agrees.
- **Fix.** If the origin of a copy has left the cluster file, or is the replica itself, it suffices that every peer has answered and none differs.
- **Test.** `copies_serve_once_their_dead_donor_is_emptied_or_removed`. It was not run on processes.
- **Unchanged.** The copies wait while the donor is merely silent, because it may have halted as diverged. `unconfirmed_copy_is_ready_only_once_its_donor_agrees_even_after_a_restart` requires that.

# A repeated HTTP batch called a posted payment `busy`

**Found by** a model testing the clients. A batch had a valid transfer and one with a refused business date. Each of 14 repetitions in 70 s answered `busy` for the posted one.

**Cause.** A node remembers the final outcomes of an incomplete batch, and does not send those again. It reported them only beside a final answer to another transaction, as evidence that it had
missed no restore, and otherwise left the placeholder `busy`. If all others stay refused, that evidence never comes. Each repetition also renewed the entry.

**Fix.** A repetition also sends one remembered transaction, the witness, so there is always a call that the cluster can answer. Without a final answer, the remembered ones get the witness's
real status. If the witness has another position, they are `unknown` and the entry is dropped. A batch that no repetition can change is not stored, and an unconfirmed entry is not renewed.

**Rejected.** Counting `invalid` as evidence leaves the same failure for a transaction that stays `busy`, and the client library gives some `invalid` answers without asking the cluster.

**Tests.** Those of `crates/http/src/incomplete_batches.rs`. **Cost.** One duplicate per repetition counts against the client's rate.

# A damaged segment prevented the rebuild of the following gap

- **Found by** a model testing the scrub of the statements.
- **Symptom.** With `history = "discard"`, one bit flipped in a transaction block whose positions were trimmed. The gap after that segment was reported as missing for all accounts, although the logs had it, and the lanes then trimmed it.
- **Cause.** A damaged segment is part of a gap, and the backfill read the order only from a gap's start. It also took no balances from a damaged segment.
  Before the scrub, only a query of the damaged block could trigger this.
- **Fix.** If the start cannot be read, the backfill tries the end of each damaged segment in the gap. If the intact segments lack the balances, it reads the account blocks of the damaged ones, with their checksums.
- **Remaining.** [A damaged account block](damaged-balances-prevent-rebuild.md).
- **Test.** `gap_after_a_damaged_and_trimmed_segment_is_rebuilt`.

# A mark that omitted a header shifted all later positions

The count is replaced by [checksums from the lanes](../summary-checksums.md).

**Found by** a model that mutated messages in the simulator. It needs a node with damaged memory; no other cause is known.

**Cause.** A root took the headers of the first mark that covered a round, and had nothing to compare them with. It then stated wrong positions.

**Fix.** A member's log keeps a running count of its entries' transactions, and stores its value with each header. A mark states the difference over its rounds, which
a lost header does not change. The receiver discards marks whose headers have another sum, and learns the commit from the other members or from a repeated mark.
A member whose own list has lost a header aborts before it writes that list into a checkpoint, and its restart rebuilds the list from the entries.

**Tests.** The scenario `mark_that_omits_a_header_changes_no_position`, and `transaction_count_includes_a_batch_whose_header_is_lost` and
`log_that_has_lost_a_header_builds_no_checkpoint` in `lane/src/consensus/log.rs`.

**Cost.** One integer per mark, and 8 bytes of memory per header. The message has changed; no stored format has.

# `node remove` accepts a damaged last copy of statements (open)

- **Found by** a model testing the fixes of the statements.
- **Symptom.** With `history = "discard"`, one bit flips in a segment of the remaining replica. The removal of the intact holder passes, and one account's statement then fails. The removed node's directory still has the file.
- **Cause.** The command reads one account's blocks, and a replica finds damage only when a query or a peer reads it.
- **No fix was tried.** The replica would have to verify all blocks, in the background or on the command's request.
- **Test.** `damage_that_no_query_reads_is_detected`, an expected failure. It shows the replica's part, and does not run the command.

# A partly copied cluster file kept the complete one out

- **Found by** a model testing the operator's commands.
- **Symptom.** A node adopted a copy that ended before a move and its reversal, and then ignored the complete file with the same revision.
- **Cause.** Moves that cancel each other leave the layout hash unchanged, and the file has no end marker. A marker would be an unknown key to existing clients.
- **Fix.** A node refuses a file that lacks a move that it knows. If it knew neither move, the prefix has the right members, and the node adopts the complete file over it.
- **Test.** `the_complete_file_replaces_a_copy_that_ends_before_a_reversed_move` in `transport`.
- **Cost.** None.

# A shorter segment replaced the only copy of a damaged one

Closed by [trimming to a base snapshot](../base-snapshots.md).

- **Found by** a model testing the fixes of the statements.
- **Symptom.** With `history = "discard"`, a statement replica returned after a trim. Its peer had one flipped bit, or one transient `EIO`, in a segment of 5,104 positions, and overwrote it with the returned one's of 53.
- **Cause.** An intact segment replaced a damaged one of its name, whatever their ends. One failed read marked a file as damaged until the next start.
- **Fix.** A file with a footer is replaced only once intact segments have the rest of its positions. The backfill verifies a damaged file once more before it rebuilds it.
- **Tests.** `shorter_segment_does_not_replace_the_only_copy_of_a_damaged_one` and `segment_is_intact_again_after_a_transient_read_error`.

## The other direction

- **Symptom.** The replica with the shorter file did not copy the damaged one, so replacing the holder's disk lost its intact blocks.
- **Cause.** A name held one file, although either may have blocks that the other lacks.
- **Fix.** The second file gets the infix `.shorter` or `.longer`. The reader already fell back from a damaged file to another.
- **Three more faults** came from assuming that no segment extends beyond a later one, which a damaged one can. The later one hid its rest from the reader, which now tries again without
  such segments. A start took the damaged one for intact and removed the later one; a removal now verifies the replacement first. A restore could leave it untruncated; a start in a new epoch now reads every footer.
- **Rejected.** Storing a damaged full segment under the name of a delta needs no new name, but a damaged delta has no such substitute. Renaming the damaged file races with its readers.
- **Tests.** `damaged_segment_is_copied_by_a_replica_with_a_shorter_one`, `damaged_segment_and_shorter_ones_are_all_copied_served_and_kept_after_a_restart` and
  `restore_truncates_a_damaged_segment_that_extends_beyond_later_ones`.
- **Limit.** Two copies of equal length that are both damaged are not merged. `copies_of_equal_length_with_different_damaged_blocks_are_merged` is an expected failure.

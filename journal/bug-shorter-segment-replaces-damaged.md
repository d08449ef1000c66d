# A shorter segment replaced the only copy of a damaged one

- **Found by** a model testing the fixes of the statements.
- **Symptom.** With `history = "discard"`, a statement replica returned after a trim. Its peer had one flipped bit, or one transient `EIO`, in a segment of 5,104 positions, and overwrote it with the returned one's of 53.
- **Cause.** An intact segment replaced a damaged one of its name, whatever their ends. One failed read marked a file as damaged until the next start.
- **Fix.** A file with a footer is replaced only once intact segments have the rest of its positions. The backfill verifies a damaged file once more before it rebuilds it.
- **Tests.** `shorter_segment_does_not_replace_the_only_copy_of_a_damaged_one` and `segment_is_intact_again_after_a_transient_read_error`.
- **Open.** The replica with the shorter file does not copy the damaged one, so replacing the holder's disk loses its intact blocks (`damaged_segment_is_copied_by_a_replica_with_a_shorter_one`,
  an expected failure). Either file may have blocks that the other lacks. Keeping both needs a second name, and a reader that falls back from one to the other.

# A stalled writer appended to the archive after `restore --to-position`

- **Found by** a model testing the backups.
- **Symptom.** A write that had stalled for 12 s completed after the restore. Its segment became the head, every replica rejected the archive, and none gave a balance.
- **Cause.** The store's conditional write fences a writer only if its number is in use. A restore to the end takes that number; a rollback freed it.
- **Fix.** The restore appends fences until the number after the last discarded segment is in use. It discards a segment that arrives meanwhile. The listing of `discarded/` gives that number, so a repetition after a crash does the same.
- **Rejected.** Letting readers skip and writers delete such a segment: two new writers could then delete each other's. Empty segments before the restore's one would give a checkpoint a cursor that no lane has.
- **Test.** `writer_from_before_a_rollback_cannot_create_its_next_segment`.
- **Cost.** One small write per discarded segment, beside the three requests that discard it. The format is unchanged.
- **Limit.** A write that lands while the command is interrupted, or in an archive that an operator has swapped in for a cold restore, is not fenced.

# A copy deleted the last state for an archive that it could not replay

- **Found by** a model testing the backups, before any release had [the change](copies-withhold-results.md) that caused it.
- **Symptom.** A replica failed to replay a damaged block, and copied its peer. The peer lost its disk. The copy then dropped its state to replay the archive again, and no state remained.
- **Cause.** A readable head counted as a way to the present, also with a damaged block or a pruned start.
- **Fix.** The copy first reads every block from its confirmed start to the archive's end, without applying any. A peer's confirmed snapshot is downloaded first in this case too.
- **Test.** `copy_keeps_the_last_state_while_the_archive_cannot_be_replayed`, with a missing block and with a pruned archive.
- **Cost.** A copy reads that part of the archive twice.
- **Limit.** A copy loaded no checkpoint, and so waited beside a pruned archive. [It does now](results-wait-for-third-replica.md).

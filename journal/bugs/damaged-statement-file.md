# One damaged statement file failed reads of other ranges

- **Found by** a model testing replicas.
- **Symptom.** With one flipped bit in an old footer, every statement with `since` failed at its timeout as `unavailable`. Nothing repaired the file.
- **Cause.** The search by time opened unrelated segments and failed on any error, and every read error was reported as a passing one.
- **Fix.** A read that meets damage starts again without that file, which then counts as a gap. The file stays for the queries that need only its intact blocks, until the
  [backfill](restart-loses-statements.md) has replaced it.
- **Tests.** `damaged_file_is_a_gap_and_other_ranges_stay_readable_by_time` and `damaged_files_and_failed_writes_are_repaired`, in `statements`.
- **Cost.** Each start reads all footers in the background. Damage in a block is found only by a read.

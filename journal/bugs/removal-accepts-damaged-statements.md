# `node remove` accepted a damaged last copy of statements

- **Found by** a model testing the fixes of the statements.
- **Symptom.** With `history = "discard"`, one bit flipped in a segment of the remaining replica. The removal of the intact holder passed, and one account's statement then failed.
- **Cause.** The command read one account's blocks, and a replica found damage only when a query or a peer read it.
- **Fix.** Each statement replica scrubs its segments, after a start and then daily. The command requests a pass without the rate limit, and refuses unless each range of the removed replica has an intact copy.
  A start verifies the segments within `statements/missing` first. Otherwise it forgets such a range, and after the scrub waits for every silent replica again.
- **Rejected.** The background scrub alone misses damage since its last pass. Reading every account's statement would read each transaction block once per account.
- **Tests.** `damage_that_no_query_reads_is_detected`, `each_verification_of_the_operator_reads_all_segments_again`,
  `damage_without_a_source_is_not_pending_after_a_restart_with_a_silent_peer` and, for the command, `removal_waits_for_the_repair_of_damage_that_no_query_has_read`.
- **Cost.** The scrub reads 16 MiB/s. A removal takes one read of a replica's statements, and can need `--force` if every copy of a range is damaged.
- **Later.** The reads used the page cache, which [hid damage](checks-trust-page-cache.md).

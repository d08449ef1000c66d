# The lanes trimmed positions whose statements no replica had stored

Closed by [trimming to a base snapshot](../base-snapshots.md).

- **Found by** a model testing the operator's procedures.
- **Symptom.** With `history = "discard"`, the only statement replica had under 1 GiB free, or was down. The lanes trimmed, and after its restart those statements were missing.
- **Cause.** Any replica's snapshot permitted trimming.
- **Fix.** Each reporting replica asks the statement replicas every second how far they have stored, and reports no more than the most advanced one. A replica with statements to store or rebuild
  answers with nothing, [unless the logs cannot help](stopped-replica-blocks-trimming.md). It keeps the cursor of its last answer, also across a restart, since a rebuild must enter the logs between the trim point and the gap.
- **Rejected.** Withholding only the statement replica's report: a region counts with its most advanced replica. A retention hold: it expires 15 s after a crash, and one full disk would stop all trimming.
  Delaying the snapshot: that also blocks the installation of a peer's.
- **Tests.** `index_retention` among the scenarios of `replica-core`.
- **Cost.** The logs grow while all statement replicas are down, cannot write or rebuild. A replica learns of a new statement replica only from its own cluster file.

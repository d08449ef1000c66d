# A replica took the files of a later release for damaged ones

- **Found by** a model testing the upgrades.
- **Symptom.** One start of 0.3.0 on a finalized cluster renamed every snapshot and truncated the results. With `history = "discard"`, no replica served a balance again.
- **Cause.** The readers of a replica's files had one error for a wrong checksum and an unknown version, and damage means "discard and fetch again". The present release had the same readers.
- **Fix.** A valid checksum with a later version gives `ErrorKind::Unsupported`, and a start checks all of the replica's files for it before it changes one. The archive has `LaterFormat`, so `verify` no longer advises to move such an object out.
  Released binaries cannot be changed, but all check the version of `identity.toml`. A replica raises that once cluster version 4 is active.
- **Rejected.** Raising it at the first start would prevent the rollback to 0.4.0 before `upgrade finalize`. Raising it on a lane node would change the directory's fingerprint, so that the node would take itself for a copy.
- **Tests.** `store_refuses_each_file_of_a_later_release`, `directory_of_a_later_release_is_refused`, `unconfirmed_segment_of_a_later_release_is_not_removed`, `object_of_a_later_release_is_not_reported_as_damaged`
  and `replica_raises_its_identity_version_with_the_cluster_version_and_restarts`.
- **Cost.** No checksum covers the version of a statement segment, so damage to exactly that byte is refused too, instead of being repaired.
- **Limit.** 0.3.0 and 0.4.0 accept the same identity file, so data at cluster version 3 cannot exclude only the former. Both also ignore a stored cluster file that they cannot parse, and `start-round`, which only 0.3.0 reads, is read by no replica. `directory_with_the_rules_of_0_4_0_excludes_0_3_0` is expected to fail; it tests the condition for raising the version, and runs no earlier release.

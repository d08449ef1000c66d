# `node replace` for a one-member lane stopped the order

- **Found by** a model testing the operator's procedures.
- **Symptom.** The manual asked for the old data directory, and the command for an empty one. With either an empty directory or a copy, the new machine never voted, and the old one was revoked.
- **Cause.** A copy waits for a majority of other members, and the command did not check the member count.
- **Fix.** The command refuses before it revokes anything, unless `--same-disk` states that the disk itself moves.
- **Rejected.** Letting the copy vote: no other member could tell whether it is the latest one.
- **Test.** `only_member_of_a_lane_is_replaced_only_with_its_disk` among the cluster tests.
- **Cost.** A script that moves such a disk needs the flag.

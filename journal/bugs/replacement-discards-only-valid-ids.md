# `node replace` during an upgrade's comparison discarded the only valid IDs

- **Found by** a model testing the operator's tools, after a suspicion from reading.
- **How it showed:** two members had run 0.2.0 with the same wrong `id-hash-key`, and the third was absent at the upgrade. After the `node replace` that `status` advised, 100 of 100 retries were paid again.
- **Cause:** the empty successor copied the wrong records, and its answer ended the comparison. Only `lane move` checked for that.
- **Fix:** `node replace` refuses while no answering member of a lane holds all IDs, unless `--same-disk` or `--discard-ids` states what has become of the disk. A second model passed that check by stopping all nodes first, so it is repeated before the certificate is issued, when all lane nodes run.
- **Test:** `lane_move_takes_no_member_out_of_the_comparison_of_ids`.
- **Not built:** a comparison with the archive, which could tell whether the remaining records are right.

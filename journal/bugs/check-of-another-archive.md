# A replica trusted a peer's check of another archive

- **Found by** a model reading the code.
- **Effect.** A replica skipped the blocks that a peer of its region had read in a different archive. It then allowed a trim beyond unread blocks, or none at all.
- **Cause.** `Checked` named a segment by its sequence alone.
- **Fix.** It also has the segment's hash, and counts once the receiver has seen that hash in its own archive.
- **Test.** `peers_check_of_another_archive_does_not_replace_a_replicas_own`.
- **Cost.** The protocol between replicas has changed.

# A backup continued the epoch of a later directory

**Closed:** [one restore manifest](../restore-manifest.md) has replaced this mechanism, and its limits.

- **Found by** the model that wrote the [backup check](slightly-later-directory-votes.md), by reasoning. It had assumed a window of 128 ms.
- **How it showed:** `restore --new-epoch` ran on a directory from after the backup, and printed its position. The other nodes passed their check, and assigned positions below it again.
  The window is much wider: a leader's uncommitted entry in the backup can close seconds of rounds, which the restarted cluster then uses for other entries.
- **Cause:** the epoch stated only a round, and rounds do not identify entries.
- **Fix:** the `generation_id` also states the lane and the term in which the epoch's position was logged. A restart begins later terms, so no log of an earlier backup reaches it.
  The command takes the position only from a term of which a majority has an entry, so every majority of a valid backup does reach it.
  A member adopts that term from a peer, or a later term from a peer that is ahead of the epoch, only if the peer, a commit or a majority has closed the peer's round in every lane.
- **Tests:** `backup_that_has_closed_the_round_of_a_later_epoch_does_not_continue_it`, `later_epoch_is_refused_if_another_lane_has_replaced_entries`, and on processes
  `backup_does_not_continue_a_later_epoch_whose_round_it_has_closed`, which failed in 3 of 3 runs before the fix. `later_directory_causes_no_wrong_position` passes seeds 0 to 9,999, and runs 300.
- **Failed attempts:** each gave a wrong position in 1 of 3,000 seeds.
  - Counting the rounds of a log that a member had adopted after the restore. Reports now have those of its own restored log.
  - Requiring the majority only of a peer that is a term ahead in all common lanes.
- **Rejected:** comparing the number of transactions with the epoch's position, which a replaced batch can equal. Waiting for the node that started the epoch, which may be lost.
- **Cost:** the term, modulo 128, and the lane replace most of the ID's random bits; they are XORed with the epoch. During an election the printed position can be lower than before.
  A valid backup had [one more wait](backup-check-refuses-valid-backups.md#what-stays-open).
- **Remainder:** an empty member counted as one that had the round, since a valid backup must start beside it. So a later directory was still adopted if each of its lanes had an empty member, and so had another
  lane whose longest log was replaced after the backup. The [start round](restore-waits-for-absent-region.md) fixes that. Test: `later_epoch_is_refused_beside_an_empty_member_of_each_lane`.

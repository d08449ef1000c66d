# A later directory passed the backup check beside empty nodes

**Closed:** [one restore manifest](../restore-manifest.md) has replaced this mechanism, and its limits.

- **Found by** a model testing the [backup check](slightly-later-directory-votes.md) on processes.
- **How it showed:** one of six lane nodes kept a directory from seconds after the backup. Three others first ran empty, and were then restored. 46 to 60 of 120 answers had wrong positions, in 4 of 4 runs.
- **Cause:** a member without a vote did not count against the requirement, so a lane in which no member held it was covered. The pass is durable, but an empty node can still be restored.
- **Fix:** only a member whose bound covers the requirement counts for it. So that a valid backup still starts with an empty member, a member raises its bound to that of a peer that is a term ahead, if the lane has no
  majority without such peers and every lane has closed that peer's complete round.
- **Tests:** `cold_restore_gives_no_vote_to_a_directory_from_seconds_after_the_backup` now starts the later node beside empty peers, with the restored ones, and after them. `lane_is_covered_only_if_no_majority_lacks_the_term_the_commit_or_the_round`
  had asserted the wrong rule.
- **Rejected:** requiring just one covering member. The later node is one itself, and its lower peer could elect the member that is restored afterwards.
- **Cost:** the lanes wait while one of them has lost most backups, until `lane recover` has run.
- **Limit:** a later directory that hosts every lane, an earlier one and an empty node look like a backup for which one node stopped early. The cluster then continues the later order.

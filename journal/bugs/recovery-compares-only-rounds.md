# `lane recover` accepted a log that lacked archived entries

- **Found by** a model testing the restore procedures.
- **How it showed:** a leader was paused and deposed, and its successors archived ten transactions and lost their data. It resumed, and appended one
  skip up to the present round. `lane recover` accepted its log, and the ten positions were assigned again.
- **Cause:** the archive, gateways and the order points of other lanes were compared with the round of the log's last entry, which may never commit.
- **Fix:** the log must hold the archive's last entry of each lane, by index and chain hash. So it must each entry of the last summary of every gateway
  and lane node, which `Request::Frontiers` returns. After a restart a node knows only a round and a position. Such a round may lie at most 400 rounds after
  the last entry that is known to be committed, since a leader records its commit index every 200.
- **Tests:** `entries_of_the_archive_and_of_summaries_are_compared_by_index_and_hash` and `uncommitted_entries_close_no_round_far_beyond_the_commit`.
- **Rejected:** requiring a known commit for every complete round. After a power loss without a remaining replica, the log's own record is up to 200
  rounds old, and an intact member would be refused.
- **Cost:** one request is added to the client protocol.
- **Within those 400 rounds** a deposed leader passes, and the positions are [reported as lost](recovery-keeps-unconfirmed-positions.md).

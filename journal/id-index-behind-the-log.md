# The ID index never runs ahead of its own log

## Problem

[Expiry](id-policies.md) was safe because every leader's log holds each committed horizon. `lane recover` and a restore break that premise: they continue from one disk. If that disk's
index has dropped a record by a horizon that its log lacks, the lane orders the ID again, and the bank pays twice. Both commands refuse while any other node or directory knows the later entry,
so this needs the loss of the replicas too. Two ways to such a disk were found by reading, and both reproduced in `scenarios/expiry.rs`:

| Way | Test |
|---|---|
| The others commit a horizon while this member's log is slow to sync. Its index purges, and it loses power. | `member_drops_no_record_before_it_has_synced_the_horizon` |
| A member that is catching up copies IDs from a donor that has purged by a horizon which the member has yet to receive. | `member_copies_no_ids_from_a_donor_whose_horizon_its_log_lacks` |

The first way also let the index hold a batch that the log lacked. A restore refused that, but `lane recover` did not: the index would answer for lost IDs, and skip the new batch at that log index.

## Options

Only the chosen ones were built.

| Option | Verdict |
|---|---|
| Store the purged hour in the index's manifest, and let the commands log it | It must also travel through chunks and staging files, with the policies. Three formats change. |
| Delay only the purge until the horizon is synced | Leaves a policy that is committed after the horizon, and the batches. |
| **Give the index only entries that are committed and synced** | One condition covers horizons, policies and batches. |
| Let a donor refuse a member whose horizon is lower | A horizon that rises at every round trip, as in the simulator, would starve the copy. |
| Hold back only the last chunk | A restart forgets the horizons of the earlier donors. |
| **The reply states the horizon of the donor's log, and the chunk waits until the member has synced it** | The donor's horizon may never commit, so the member asks again after 1 s. |

The donor states its logged horizon, not its committed one: after a restart it may have forgotten the commit by which it purged. `lane recover` now also refuses an index that is ahead of its log, which
an earlier release or an unsynced checkpoint can leave.

The first version took the horizon from `IdTracker`, and seeds 3721 and 9920 then never finished a copy. A replay gave that tracker no checkpoint, so each restart had always lost its policies:
later records were never dropped. The replay now passes every checkpoint on.

## Cost

- A member that catches up copies IDs only after its log has passed the donor's last horizon. Without expiry nothing waits.
- A leader whose own disk lags keeps IDs pending for that much longer. Admission and acknowledgement wait for nothing new.
- A former member whose horizon a forced recovery has lost is no donor until `expire-ids` has set that horizon again.
- About 70 lines were added and 10 deleted. No stored format changed.

The flag `can_expire` moved into the top bit of the decoded position too, so a key with its record has 32 bytes in memory again, instead of 48.

# A restart ended a tie, a halt did not, and a copy voted with its donor

[The confirmation of results](../result-confirmation.md) has removed the limit below, and replaced the rule by which a copy serves.

- **Found by** models testing the [fix for differing replicas](differing-replicas-serve.md).
- **Symptoms.**
  - A tied replica that restarted while its opponent was silent served and donated its state.
  - A correct replica stayed tied after its only opponent had halted.
  - A snapshot that only a diverged donor had was served from at once. Donor and copy then outvoted a correct third replica, which rejected its snapshots.
- **Cause.** A tie was one position in memory, without its opponents. A comparison counted replicas, whatever their states came from.
- **Fix.**
  - `replica/standing` keeps the tie and its opponents. One leaves it by agreeing, halting, leaving the cluster file, or being empty while the lanes have trimmed position 0 and there is no archive.
  - A copy of a snapshot that no second state confirms records its origin, and serves only once a serving peer agrees. Replicas of one origin have one vote, in offers too, unless they
    differ among themselves. The origin is forgotten when an independent replica agrees, or all peers do.
- **Tests.** `disputed_replica_is_no_donor_after_its_restart`, `unconfirmed_snapshot_is_not_served_from` and the scenarios in `unconfirmed_state`, in `replica-core`.
- **Rejected.** Waiting for a third opinion before the copy serves. The donor serves the same answers meanwhile, so that would prevent none, and the donor's crash would stop all results.
- **Cost.** Such a copy is ready one comparison later. If the donor stops before that, the copy waits for any peer. A diverged third replica ties with a correct donor and its copy, and none of them serves.
- **Limit.** While only a diverged replica and its copies run, nothing can show the divergence, and they confirm each other's statements.

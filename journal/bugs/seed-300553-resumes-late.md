# A restarted replica waits for a donor that ignores it

- **Found by:** the simulator, as the only failure of seeds 300000 to 329999, with seed 300553. `708e53c` fails it too.
- **How it shows:** delivery has not resumed within the 2 s of P4.
- **Cause:** after a failed snapshot, a replica ignores its peers' requests for 5 s (`FAILURE_BACKOFF`), but its offers still state that it is current. A restarted replica
  chooses it for a fresh snapshot, and suspends its own replay for up to 4 s. In the seed, the donor's disk had been full 3.2 s before the request.
- **Wrong guess:** that the seed's snapshot chunks of 3 bytes made the download slow. The donor wrote the snapshot within about 50 ms once it began.
- **Fix:** during that time, its offers state that it is neither current nor near the head, so no peer asks it for a fresh snapshot.
- **Test:** `restarted_replica_does_not_wait_for_a_donor_whose_last_snapshot_failed`, with two such donors, since [a donor without a peer](../result-confirmation.md) is not asked at all. It replaces the run of the seed, which stopped reaching
  this state at `0568e558`, a change of marks and summaries.

# A leader resigned late after its slow majority died

- **Found by** a model [reviewing changed tests](../test-review.md).
- **How it showed:** both followers died after syncs of 600 ms. Two seconds later a call still got `busy` instead of `unavailable`.
- **Cause:** the timeout of a resignation grows by twice each member's last wait, so that overload is not mistaken for a failure. A dead member kept that extension.
- **Fix:** a follower from which no message has arrived for 1.5 s loses it. A suspicion does not suffice: under overload, a short silence would end a term.
- **Failed attempt:** `804dc3e` took 800 ms. On processes with syncs of 600 ms, a pause of both followers for 1.2 s then caused an election, and a gap of 5.1 s instead of 1.2 s.
- **Test:** `lane_is_unavailable_2_s_after_its_slow_majority_dies`. On processes with syncs of 0.6 and 1.5 s, the first `unavailable` came after 1.6 s instead of 2.8 and 4.4 s (one run each).
  No leader resigned beside running slow disks, after that pause, or in four runs of a [saturating overload](overload-gap-after-pause.md).
- **Cost:** a pause of a slow majority for over 1.5 s causes such an election.

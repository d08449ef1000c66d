# A leader resigned late after its slow majority died

- **Found by** a model [reviewing changed tests](test-review.md).
- **How it showed:** both followers died after syncs of 600 ms. Two seconds later a call still got `busy` instead of `unavailable`.
- **Cause:** the timeout of a resignation grows by twice each member's last wait, so that overload is not mistaken for a failure. A dead member kept that extension.
- **Fix:** a follower from which no message has arrived for 800 ms loses it. A suspicion does not suffice: under overload, a short silence would end a term.
- **Test:** `lane_is_unavailable_2_s_after_its_slow_majority_dies`.
- **Cost:** a pause of a slow majority for over 800 ms now causes an election, as that of a healthy one does.

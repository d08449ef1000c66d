# Open: a leader resigns late when its slow majority dies

- **Found by** a model [reviewing changed tests](test-review.md).
- **How it shows:** calls get `busy` instead of `unavailable` for over 2 s.
- **Attempt:** `804dc3e` resigns after 800 ms of silence. It passed the scenarios and 300 seeds, but was not run on processes, and a slow majority that pauses for that long would cause an election.
  `84108b3` removes it.
- **Test:** `lane_is_unavailable_2_s_after_its_slow_majority_dies`, an expected failure.

# `status` denied working leaders during a cut

- **Found by** a model testing lasting cuts between two regions.
- **How it showed:** `lanecast status` said that lanes had no leader and could not elect one, while they acknowledged every posting within 50 ms.
- **Cause:** it accepted only a leader of the highest term of any member, and the follower behind the cut had voted in the next term.
- **Fix:** a leader also counts while a majority of the members reports its term.
- **Test:** `leader_is_reported_while_a_majority_has_its_term`.

# Two moves within their regions put a lane's majority into one region

- **Found by** a model checking a record of clients' requests.
- **How it showed:** the central and the western member were moved, each within its region. The central copy ended first, and the leader then removed the western voter. The central region, cut off,
  acknowledged 100 postings, which were lost with it.
- **Cause:** the leader removed whichever unlisted voter was furthest behind. `lane move` checked only the final members.
- **Fix:** the leader removes the voter whose rank the added one has, by the cluster file's list of moves. `lane move` also counts the voters of unfinished moves for their regions.
- **Tests:** `move_that_overtakes_another_removes_the_voter_of_its_own_region` and `voter_of_an_unfinished_move_counts_for_its_region`.

## A second path

A model testing this fix emptied the western member while the eastern move's learner still copied IDs. The learner took the vacancy, and the east had two of three voters until the
western member had all IDs. Again 100 acknowledged postings were lost with that region.

- **Fix:** a vacancy is only for a member whose rank has no voter.
- **Test:** `learner_of_a_move_takes_no_vacancy_of_another_region`.
- **Cost:** a move waits while another rank has no voter.

# `lane recover` refused a lane that had lost half of its four voters

- **Found by** a model checking a record of clients' requests.
- **How it showed:** a region with the old and the new voter of a move was destroyed. The lane elected nobody, and the command said that it had a majority.
- **Cause:** the command accepted a majority of the voters in any log, also in the empty log of a replaced node, which names the three initial voters.
- **Fix:** a log counts only if a majority of its voters has no later one, and could therefore elect it.
- **Test:** `half_of_the_voters_of_a_move_are_no_majority_by_the_log_of_an_emptied_member`.

# Open: the loss of a region during a move within it stops the order

- **Found by** a model checking a record of clients' requests, in 4 of 4 aimed runs, with three and five members.
- **How it shows:** the region fails between the addition of the new voter and the removal of the old one, which took 70 to 570 ms per lane. The order stops until the region
  returns, or until `lane recover`. Nothing is lost.
- **Cause:** the voters are then 2 + 1 + 1, and the other regions hold exactly half. [The design](member-moves.md) considered only the loss of one node.
- **Fix:** none has been tried. Removing the old voter first only shifts the window to the loss of any other member. It needs a joint configuration, which changes the log's format,
  the marks and the model.
- **Test:** `loss_of_a_region_during_a_move_within_it_leaves_a_majority`, an expected failure.

# One member without aggregators and a crash of another stopped the order

**Found by** a model testing the hand-over of disconnected leaders.

**How it showed.** Nothing was acknowledged while the cut lasted, although the leader committed and reached every aggregator.

**Cause.** Aggregators learned a commit only from the direct marks of a majority.

**Fix.** Each mark also states its member's last committed entry, so one member's link to one aggregator suffices. A relay of marks through a lane peer
was rejected on paper: it needs a trigger and a choice of peer, and does nothing for an aggregator that hears one member while the others have summaries.

**Failed attempt.** With that alone, `every_region_delivers_while_two_regions_are_cut_from_each_other` took 202 ms against its limit of 200. An aggregator beside the cut no longer
stalled, so its subscribers did not look for a faster one. Such a summary is now marked as delayed, and does not make its sender current.

**Tests.** The scenario `order_continues_while_one_member_reaches_the_aggregators`, and `commit_of_one_member_needs_no_majority_but_all_of_its_headers`. The model's marks omit the
commit, which would multiply its states; it checks the members' commit indexes directly, and the simulator's oracle checks each summary.

**Cost.** A mark has one more log point, and a summary one more byte. While only delayed aggregators work, each subscriber asks all of them, and no leaf serves.

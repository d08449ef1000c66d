# Open: one member without aggregators and a crash of another stop the order

**Found by** a model testing the hand-over of disconnected leaders.

**How it shows.** Nothing is acknowledged while the cut lasts, although the leader commits and reaches every aggregator.

**Cause**, from reading the code. Aggregators learn a commit only from the direct marks of a majority. A node whose summaries have stalled could send its marks through a lane peer.

**Fix.** None has been tried.

**Test.** `reproductions/core/disconnected_follower_stalls_order.py`.

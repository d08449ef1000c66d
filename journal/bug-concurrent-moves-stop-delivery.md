# Open: a crash during two moves stops replicas

**Found by** a model testing the operator's procedures.

**How it shows.** A replica applies nothing for 11 s while the head advances.

**Cause**, from reading the code. Feed routes name only the target members of the moves. The old members, which alone have the entries, are in no route.

**Fix.** None has been tried.

**Test.** `reproductions/operations/concurrent_moves_stop_delivery.py`.

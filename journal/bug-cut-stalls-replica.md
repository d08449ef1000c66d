# Open: a cut between two regions can still stall one of them

- **Found by** the [persistent-fault phase](persistent-fault-phase.md), in seeds 1037 and 9437 of 10,000. An earlier build passed all of them, with another random stream.
- **How it shows:** the order continues, but a probe does not complete in 15 s. In seed 1037, a replica applies nothing, although it gets summaries and heartbeats from the third region.
- **Cause**, from the trace of 1037: the replica keeps reading from two members of its own region, which are cut off from their leaders, and lack 900 entries up to the frontier.
  Why it does not choose the third region's member is not known. Seed 9437, in which a replica has also crashed, is not analysed.
- **Fix:** none has been tried.
- **Test:** both seeds are in `EXPECTED_FAILURES`. A change of the random stream can move the failure to other seeds, so it still needs a scenario.

Seed 5979 of that sample was a fault of the check. It opened a tail on a replica that was still waiting for a peer to confirm its copied snapshot, and took the documented refusal for
a failure. The check now waits for that within its unchanged timeouts.

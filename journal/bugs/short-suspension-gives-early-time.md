# A stop of under 2 s gave a commit time 1.8 s before the submission

- **Found by** a model testing the lanes. An earlier run had shown it, and the documented bound had been raised instead.
- **How it showed:** one peer was killed, and both clocks of the leader then stopped for 1.8 s.
- **Cause:** the local clock and the dead peer's last sample were the median. The live peer's new sample was within the tolerance of 2 s, and so confirmed it.
- **Fix:** a new sample that is over 1 s ahead of the agreed time discards the samples from before the request. Waiting for them to expire was rejected: a crash beside a clock that is 1.5 s ahead would then stop HTTP submissions for 2 s.
- **Test:** `short_suspension_beside_a_crashed_follower_gives_no_early_commit_time`.
- **Cost:** a clock that is 1 to 2 s ahead can now also advance the times of other nodes' lanes, within the documented error.

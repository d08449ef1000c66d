# A control record's commit time was early by a whole suspension

- **Found by** a model testing the lanes, after a suspicion from reading.
- **How it showed:** after both clocks of lane 0's leader had stopped for 10 s, the record of `upgrade finalize` had a time 9.6 s before that command.
- **Cause:** a proposal needed only clocks that had agreed, and no confirmation since its arrival.
- **Fix:** the leader holds it until a peer confirms the time, as it holds a forward.
- **Test:** `control_record_of_a_suspended_leader_has_no_early_commit_time`.

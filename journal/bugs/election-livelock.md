# A lane with a live majority never elected a leader

**Found by** a model testing clusters under stress. The stalls of a failover under overload were known, but not their cause.

**How it showed.** With syncs of 400 ms on one of three members, a crash of another stopped delivery for the whole 30 s observed; the healthy node
started about 655 elections. Under a saturating overload, one failover stopped delivery for up to 8 s.

**Cause.** A pre-vote was faster than a vote, so each timeout started a new term before the votes of the last one arrived.

1. A vote waits for the sync of its term, and a pre-vote did not.
2. A voter whose log was shorter than the candidate's sent everything after the commit index. Above 2 KiB, that vote waited behind the appends of other lanes.
3. A leader resigned after at most 5 s without a sync. Its followers then entered a new term before their syncs completed, so nothing was committed.
4. A successor that had adopted a long suffix found its disk more than 1 s behind the commits, and resigned at its first tick.

**Fix.** A member grants a pre-vote only when it is fully synced. A vote request states the candidate's last term, and a vote for a log that is at least
as long is empty. The wait for a late candidate grows with the member's own sync time. Health reports state the wait of the last completed sync, which extends the resignation
timeout; a stalled disk completes none, so it is found as fast as before. Inherited entries do not count as disk lag.

**Failed attempts.** With only the rule on pre-votes, syncs of 4 s met cause 3, and five members with syncs of 10 s replaced each other's campaigns. An exponential back-off
was rejected on paper: after a long fault it would delay the next election beyond 2 s.

**Tests.** The scenarios in `elections.rs`, with syncs of up to 10 s on up to all members, and two tests in `crates/lane/tests/consensus/failover.rs`.

**Cost.** `VoteRequest` and `HealthReport` each have a further field. A refused pre-vote is asked for again after 200 to 400 ms.

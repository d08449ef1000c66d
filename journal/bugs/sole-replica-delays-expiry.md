# With one running replica, holds were released up to 11 s late

- **Found by** a model testing the ledger.
- **Symptom.** With two of three replicas down, 20 of 45 holds were released over 3 s after their expiry time.
- **Cause.** The timer's client waited 3 s for results, which need a second replica. It counted each missing one as a rejection, and doubled its pause up to 8 s.
- **Fix.** It waits only for the positions. The replica reads the results from its own log; they decide only its pace, so they need no confirmation. The longest delay was then 0.08 s, in one run.
- **Test.** `replica_without_a_peer_backs_off_only_after_rejections`.
- **Cost.** None known.

# Replicas from before a restore answered reads from the discarded order

- **Found by** a model that tried a suspicion from the documents, on real processes.
- **Symptom.** Two replicas kept running behind a partition while the others were restored. A bank with the old cluster file reached both sides. Its balance was -20,010 instead of -15,
  and its statement and its export listed discarded transfers.
- **Cause.** The reader took the head from a restored gateway, which accepts an old file, and the state from the nearest replica, which had passed that position in the old order. The two replicas confirmed each other.
- **Fix.**
  - All links of a `Reader` share the highest epoch that a node has stated. Once that is beyond the cluster file's, sessions with replicas state their epoch too, and earlier ones are left.
  - A restore requires that the old order has stopped. A replica that has seen no new round for 2 s therefore answers no query, except the operator's. That also covers a given `min_position`, and clients of 0.4.0.
- **Tests.** `reader_with_an_old_file_leaves_an_earlier_replica_once_a_restored_gateway_has_answered` and `only_the_operator_gets_answers_while_the_order_stands_still`.
- **Cost.** While the order is stopped, a bank cannot read at a given position either. Reads of the present state already waited for the order.
- **Limit.** An earlier replica cannot tell a restore from a lost majority, in which subscribers must still read history and the operator must inspect the state. It therefore still serves both to a client with the
  old file that has asked no restored gateway. Such a subscriber gets `Restored` from the first restored replica. An earlier replica that restarts beside an earlier aggregator answers queries for 2 s.
  `replica_that_may_have_missed_a_restore_serves_no_tail` is expected to fail.
- **Not reproduced.** The same after `lane recover`, by reading: it recovers nothing until every listed node has the new file. Only removed replicas remain, and the same rules hold for them.

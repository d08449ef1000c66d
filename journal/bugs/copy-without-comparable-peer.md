# A copied replica of a second state machine never served

- **Found by** a model testing the replica fixes, with 6 ledger replicas and 2 of `key_value`.
- **Cause.** An [unconfirmed copy](ties-and-copies.md) waits for a peer to agree, and its six peers all ran another state machine.
- **Fix.** The origin of such a copy is always a peer.
- **Tests.** `copy_serves_although_the_next_six_replicas_run_another_state_machine` and `copy_compares_with_an_origin_beyond_the_next_six_replicas`.
- **Limit.** Other peers are still the next six replicas of the cluster file, whatever they run.

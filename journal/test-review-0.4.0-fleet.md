# Review of the changes to admission, links, fan-out and subscribers

A model-made review of `7601c1c2..e1165f18`, by reading only. It omits the reviewer's own changes: the load of statements, the HTTP API's `further_errors`, and the checks of rule version 1.
Another model found the one changed test among those, `replicas_without_a_snapshot_keep_…`, as strict.

## Changed tests

| Change | Verdict | Reason |
|---|---|---|
| Five `should_panic` removed: the hold-off, the region loss in a move, both cuts outside the home region, the saturated link | Stricter | The same limits. The cuts also check a lookup and a one-way cut. |
| `loss_of_a_region_after_a_lost_disk_…` waits for the emptied member's vote, not for the third configuration | As strict | The same state, which the new order of steps reaches later |
| `common_voter_is_replaced_only_after_…` expects 6, 3, 2 and 3 voters | As strict | An exact sequence. The step with 3 of 4 was the bug. |
| `copy_outlasts_retention_…` blocks the chunks until the node votes again | **Slightly narrower** | The leader's crash still falls within the copy. It no longer resumes a copy before the vote. |
| The injector confirms a disk that has lost only its ID index | Accepted | The statement is true, and the budget of lost nodes is unchanged. No random run requires such a lane to continue without the operator any more. |
| The expected failure in `sources.rs` tries 48 seeds instead of 12, and is ignored | Accepted | CI runs the simulator's ignored tests. A fix must pass all 48. |
| `queue_delay.rs`: the test of the base latency | Deleted with its mechanism | The scenarios of `admission.rs` keep their limits, and seven are new. |
| `catch_up.rs` | As strict | The same counts at the least rate, and two new tests |
| The oracle records only the `Forward` of a gateway | As strict | A relayed request is recorded at its first hop, and its reply at the last. |
| `lagging_replica_ends_its_tails_…`, new in this range, lost its last assertion | **Slightly weaker** | That test no longer shows that a tail which opens during the lag ends too. It still shows it for an older one. |
| The near follower may take 20 ms to appear as the leader, in a new scenario | As strict | That is one of its stops. The count of elections is still exact. |
| `merge.rs` needs a whole trace of a full replica, or of a replica of each shard | Stricter | It removes the exemption for subscribers. |
| The audit: seeds divisible by 3 have apply-only replicas; new IDs may be `invalid` | As strict | CI's seed 4 keeps full replicas alone. A new rule checks each `invalid`. Restores run with and without a checkpoint. |
| The audit with `--capacity-ratio` | **Weaker than without** | Procedures get 240 s instead of 45 s, and delivery gaps are measured on one bank's subscriptions. Other runs keep both. |
| Wire samples; the next release's patch; new fields in the gateway's tests | Accepted | Only unreleased versions changed. |

## Product code

No loss and no wrong answer was found. These were the doubts.

| Change | Doubt | Why it holds |
|---|---|---|
| A follower relays requests and replies | A reply for another request, or a request that is admitted twice | Checksums are bound to the request ID at both ends. The leader's filter is by gateway, whatever the path. |
| Admission results wait up to three rounds | They arrive after a summary or a change of leader | The gateway keeps the slots, and a leader sends its results before it announces a change. A lost one is `unknown`. |
| A full append window | A refusal of a recorded attempt | It uses the path of the existing limit on batches. |
| Replicas get summaries without slots | Nothing verifies `end` | The aggregator verifies the whole summary before it publishes, and the fields' checksum covers `end` and the frontiers. |
| Replicas without readers poll for hashes | An unconfirmed result | The rule for a release is unchanged; only its time differs. |
| A bank's tail verifies only its own rows | A damaged row | The index stores each row's checksum and result, and the chunk is verified after that. |
| Recent batches omit other shards' lanes | A skipped position | The covered range is stored apart, and starts at the end of the last evicted batch. |
| A small ledger verifies one block per round instead of four | A damaged balance | A peer still confirms each result, and a query verifies its blocks. A scan of up to 10 million accounts takes at most 611 rounds. |

Not read: the gateways' congestion control, the division of the egress, the shapes of the fan-out trees, and the audit's bulk load and upgrade script.

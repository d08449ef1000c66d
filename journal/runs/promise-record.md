# Clients' record under faults

**No check found a violation.** Build: lanecast 0.3.0, SHA-256 fa8f3fa45c4105fa. CPUs: 4.

## Method

Unchanged node processes run on one machine, in three regions with round trips of 30 to 80 ms. Three banks and the operator use Python, HTTP and `export`,
and record each request and answer with its times. Signals stop nodes, and packet filters cut them off. Each lane node and replica has its own ext4 image;
a power loss shuts that down without a flush, which lost an unsynced marker file in 66 of 66 cases. In about half of them, a random half of the dirty pages is written first.

After the faults, the whole order is read again. A checker that shares no code with Lanecast replays it in a model of the ledger, and compares it with each answer
and with each replica's log of applied positions. Each row below decides only the part of its promise that the check states. The load is about 1,000 postings per second or less,
apart from the batches of B8, so B9 and B10 are not decided. Restores, certificates and clock faults are not exercised.

To show that the checks can fail, one error per row is planted in a copy of a record, such as a moved position, a repeated ID, a missing entry or a late answer. For the
rows on recovery and exit codes, it is a changed outcome. **73 of 73 planted errors were detected** by their row's check.

## Faults

| Scenario | Members | Lanes | Nodes | Log trimmed | Fault steps run | Positions |
| --- | --- | --- | --- | --- | --- | --- |
| three-members | 3 | 6 | 6 | no | 25 of 25 | 127,813 |
| five-members | 5 | 6 | 9 | yes | 19 of 19 | 116,531 |
| dedicated-roles | 3 | 6 | 21 | no | 13 of 13 | 52,483 |
| 64-lanes | 3 | 64 | 6 | no | 6 of 6 | 15,328 |

| Fault | Times | Nodes affected |
| --- | --- | --- |
| SIGKILL | 28 | 31 |
| SIGTERM | 6 | 6 |
| Pause (SIGSTOP) | 21 | 29 |
| Cut off | 10 | 13 |
| Cut off, outgoing only | 1 | 1 |
| Cut off, incoming only | 1 | 1 |
| Killed and wiped | 10 | 15 |
| Power loss | 31 | 60 |
| Stalled disk | 7 | 7 |

The steps, of which most cause several faults: `node` 16, `group:region` 4, `overlapping` 4, `expiry` 3, `group:majority` 3, `group:all` 3, `in_flight` 2, `group:minority` 2, `concurrent_moves` 2, `short_pause` 2, `cut:regions` 1, `damage:log` 1, `damage:id_index` 1, `damage:results` 1, `damage:snapshot` 1, `damage:statements` 1, `rollback` 1, `slow_disk_and_kill` 1, `rolling_restart` 1, `group:replica` 1, `lagging_voter` 1, `blackout_and_wipe` 1, `under_large_postings` 1, `staggered_power_loss` 1, `interrupted_recovery` 1, `hold` 1, `beside_absent_nodes` 1, `cut:aggregator` 1, `cut:gateway` 1, `cut:replicas` 1, `pause_then_kill` 1, `full_disk` 1.

At least 28,975 postings were unacknowledged at one leader's death. The longest interval without an acknowledgement after the loss of one node or region was 180 ms.

## Requests

| Request | Count | Answers |
| --- | --- | --- |
| Submitted postings | 491,409 | `ordered` 306,026, `duplicate` 162,186, `conflict` 10,776, `unknown` 4,166, `too_old` 4,069, `unavailable` 3,300, `busy` 886 |
| Of those, with an ID that was used before | 174,921 |  |
| IDs looked up | 242,696 | `final` 219,586, `not_seen` 19,666, `pending` 2,903, `unavailable` 455, `expired` 86 |
| Balance reads | 7,625 |  |
| Account lists | 4,961 |  |
| Head positions | 2,881 |  |
| Statements | 4,992 | 311,148 entries |
| Tail ranges | 1,865 | 1,238,221 transactions |
| Exports | 18 |  |
| Requests that ended with an error | 576 |  |

## Promises

| ID | Check | Observations | Result |
| --- | --- | --- | --- |
| P1, B1, B2 | Each acknowledged ID and payload is at its acknowledged position in the final order | 468,212 | held |
| P2, B3 | Each position that any replica process applied equals the final order, without a gap | 1,812,233 | held |
| P3, B4 | No client and ID occurs twice in the final order | 312,155 | held |
| P4, B5 | After the crash or pause of one node, no interval without an acknowledgement reaches 2 s | 17 | held |
| P5, B6 | From 3 s after a lane lost its majority, each new call is refused (per outage) | 3 | held |
| P6 | Each transaction follows all that were acknowledged before its first submission | 312,155 | held |
| P7 | A replica that starts from a snapshot continues at the right position (peers' memory is not measured) | 27 | held |
| P8 | After the faults, with each region leading in turn, retries of old IDs get `duplicate`, their position and a result | 69,597 | held |
| P9 | After the loss of a region, acknowledgements resume within 2 s, and none is lost | 4 | held |
| B7 | During a 300 ms pause of a leader, with 64 lanes, a replica applies positions that were committed in the pause | 2 | held |
| B8 | A leader dies during a batch of 30,000; every retry is acknowledged, and each ID is ordered once | 60,000 | held |
| ORD1 | Positions start at 0 and are dense | 312,155 | held |
| ORD2 | At most one call per ID gets `ordered` | 316,488 | held |
| ORD3 | `conflict` names the ID's position, which holds another payload | 10,776 | held |
| ORD4 | A payload refused as `busy` or `unavailable` is ordered only through another call | 4,186 | held |
| ORD5 | No valid call gets `invalid` or `unauthorized` | 491,409 | held |
| ORD6 | `too_old` is given only below a requested horizon | 4,069 | held |
| ORD7 | An ID with several calls, of which one ended as `unknown`, has one position in all answers | 1,252 | held |
| ORD8 | Each ordered transaction comes from a call that was not refused | 312,155 | held |
| ORD9 | Each result, of a retry too, is that of the position | 467,841 | held |
| ORD10 | An ID that several clients use gets the caller's own transaction | 6,826 | held |
| ORD11 | `final` has the ID's position and result | 219,586 | held |
| ORD12 | `pending` is given only for a submitted ID | 2,903 | held |
| ORD13 | A `not_seen` ID is not below `as_of`, and was not acknowledged before the lookup | 19,666 | held |
| ORD14 | `expired` is given only below a horizon, and an ordered expired ID is never `not_seen` | 6,072 | held |
| ORD15 | A head position is above all earlier acknowledgements | 2,881 | held |
| ORD16 | Commit times never decrease, and lookups give the same ones | 531,741 | held |
| ORD17 | A commit time is between submission and acknowledgement, within 2 ms | 780,367 | held |
| ORD18 | After each fault, no process has exited or panicked, the cluster is ready within 30 s without an operator, and no earlier acknowledgement is lost | 63 | held |
| ORD19 | No new call that starts 0.5 s or more into the loss of a majority is acknowledged during it | 240 | held |
| AVL1 | After the loss of a node or region, each client's calls and each other replica's apply take under 2 s | 20 | held |
| AVL10 | A leader's stalled disk interrupts acknowledgements for under 2 s | 1 | held |
| AVL19 | SIGTERM gives exit code 0 within 4 s | 6 | held |
| DSK1 | After a crash or power loss, the cluster is ready within 30 s without an operator, and no earlier acknowledgement is lost | 29 | held |
| DSK2 | The same after lane members start empty | 8 | held |
| DSK3 | The same after a disk is rolled back | 1 | held |
| DSK8 | The same after a bit flips in each log segment of a member | 1 | held |
| DSK9 | The same after a bit flips in each ID index file of a member | 1 | held |
| DSK11 | The same after disks were full | 1 | held |
| REP1 | Replicas at one position report one chain hash and state digest | 8 | held |
| REP2 | After a bit flips in each snapshot of a replica, the cluster is ready within 30 s without an operator, and no earlier acknowledgement is lost | 1 | held |
| REP3 | The same after some or all replicas start empty | 5 | held |
| REP6 | The same after a bit flips in a replica's results | 1 | held |
| REP13 | In the last 2 s of an 8 s partial partition, or pause of two replicas, each client gets positions and results | 16 | held |
| LED1 | The operator's list of all accounts sums to zero | 1,347 | held |
| LED2 | The result of `open_accounts` equals the model's | 1,811 | held |
| LED3 | The result of `transfer` equals the model's | 266,076 | held |
| LED4 | The result of `multi_transfer` equals the model's | 37,711 | held |
| LED5 | The result of `set_limit` equals the model's | 5,844 | held |
| LED6 | Each rejection has the model's code | 187,342 | held |
| LED7 | Each interest entry equals the model's | 35,351 | held |
| LED8 | An interest run is posted only with a later business date | 713 | held |
| LED9 | Balances equal the model's at their position, in request order | 7,625 | held |
| LED10 | A read includes all earlier acknowledgements, or `min_position` | 12,586 | held |
| LED11 | An account list has the client's accounts, ascending, with the model's balances | 4,961 | held |
| LED12 | A statement page has exactly the model's entries and balances | 5,872 | held |
| LED13 | Each other entry has the right time, submitter, ID, and counterparty or limit | 275,797 | held |
| LED14 | A statement covers its position and time bounds, and all earlier acknowledgements | 4,992 | held |
| LED16 | Pages are consecutive | 880 | held |
| LED17 | After all faults, statements from position 0 are served; no range is ever reported as gone | 12 | held |
| CLI1 | A tail has each readable transaction once, in order, with its result and time | 857 | held |
| CLI3 | The same for a tail that continues at `next_position` | 1,008 | held |
| CLI6 | A call ends within twice its timeout plus 2 s | 29,197 | held |
| CLI11 | A lookup has one answer per ID, in request order | 8,807 | held |
| CLI17, CLI18 | The HTTP code matches the statuses | 4,252 | held |
| CLI34 | `export` gives exactly its range | 18 | held |
| OPS14 | `verify` accepts the archive after all faults | 3 | held |
| OPS15 | After `expire-ids`, no ID below the horizon is acknowledged | 4,149 | held |
| OPS23 | Moves of lane members finish despite a fault | 2 | held |
| OPS25 | A rolling restart interrupts acknowledgements for under 2 s | 1 | held |
| SEC3 | Debits of another client's account, and a bank's operator commands, are rejected | 4,111 | held |
| SEC5 | A bank's tail has only those transactions of others that it may read | 98,974 | held |
| SEC6 | A recipient sees only its own legs of a `multi_transfer` | 11,805 | held |

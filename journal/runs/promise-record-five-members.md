# Clients' record under faults

**No check found a violation.** **Incomplete:** B7 has no observation; AVL10 has no observation; DSK3 has no observation; DSK8 has no observation; DSK9 has no observation; DSK11 has no observation; REP2 has no observation; REP6 has no observation; REP13 has no observation; OPS14 has no observation. Build: lanecast 0.3.0, SHA-256 600672b6e1489a06. CPUs: 6.

## Method

Unchanged node processes run on one machine, in three regions with round trips of 30 to 80 ms. Three banks and the operator use Python, HTTP and `export`,
and record each request and answer with its times. Signals stop nodes, and packet filters cut them off. Each lane node and replica has its own ext4 image;
a power loss shuts that down without a flush, which lost an unsynced marker file in 25 of 25 cases. In about half of them, a random half of the dirty pages is written first.

After the faults, the whole order is read again; with `history = "discard"`, a live subscription gives it, and late retries and lookups test its survival. A checker that shares no code with Lanecast replays it in a model of the ledger, and compares it with each answer
and with each replica's log of applied positions. Each row below decides only the part of its promise that the check states. The load is about 1,000 postings per second or less,
apart from the batches of B8, so B9 and B10 are not decided. Restores, certificates and clock faults are not exercised.

To show that the checks can fail, one error per row is planted in a copy of a record, such as a moved position, a repeated ID, a missing entry or a late answer. For the
rows on recovery and exit codes, it is a changed outcome. **65 of 65 planted errors were detected** by their row's check.

## Faults

| Scenario | Members | Lanes | Nodes | Log trimmed | Fault steps run | Positions |
| --- | --- | --- | --- | --- | --- | --- |
| five-members | 5 | 6 | 9 | yes | 15 of 15 | 99,581 |

| Fault | Times | Nodes affected |
| --- | --- | --- |
| SIGKILL | 3 | 3 |
| SIGTERM | 9 | 9 |
| Pause (SIGSTOP) | 3 | 3 |
| Cut off | 1 | 3 |
| Cut off, outgoing only | 0 | 0 |
| Cut off, incoming only | 0 | 0 |
| Killed and wiped | 6 | 9 |
| Power loss | 14 | 24 |
| Stalled disk | 2 | 2 |

The steps, of which most cause several faults: `node` 2, `group:region` 2, `group:minority` 1, `group:majority` 1, `expiry` 1, `divergence` 1, `concurrent_moves` 1, `staggered_power_loss` 1, `interrupted_recovery` 1, `hold` 1, `overlapping` 1, `rolling_restart` 1, `in_flight` 1.

At least 27,895 postings were unacknowledged at one leader's death. The longest interval without an acknowledgement after the loss of one node or region was 152 ms.

## Requests

| Request | Count | Answers |
| --- | --- | --- |
| Submitted postings | 160,507 | `ordered` 98,591, `duplicate` 56,196, `conflict` 2,841, `too_old` 1,048, `unknown` 962, `unavailable` 739, `busy` 130 |
| Of those, with an ID that was used before | 60,040 |  |
| IDs looked up | 65,983 | `final` 59,170, `not_seen` 5,739, `pending` 708, `unavailable` 308, `expired` 58 |
| Balance reads | 2,066 |  |
| Account lists | 1,392 |  |
| Head positions | 842 |  |
| Statements | 1,458 | 57,726 entries |
| Tail ranges | 546 | 370,394 transactions |
| Exports | 4 |  |
| Requests that ended with an error | 241 |  |

## Promises

| ID | Check | Observations | Result |
| --- | --- | --- | --- |
| P1, B1, B2 | Each acknowledged ID and payload is at its acknowledged position in the final order | 154,787 | held |
| P2, B3 | Each position that any replica process applied equals the final order, without a gap | 327,269 | held |
| P3, B4 | No client and ID occurs twice in the final order | 99,581 | held |
| P4, B5 | After the crash or pause of one node, no interval without an acknowledgement reaches 2 s | 3 | held |
| P5, B6 | From 3 s after a lane lost its majority, each new call is refused (per outage) | 1 | held |
| P6 | Each transaction follows all that were acknowledged before its first submission | 99,581 | held |
| P7 | A replica that starts from a snapshot continues at the right position (peers' memory is not measured) | 13 | held |
| P8 | After the faults, with each region leading in turn, retries of old IDs get `duplicate`, their position and a result | 17,661 | held |
| P9 | After the loss of a region, acknowledgements resume within 2 s, and none is lost | 2 | held |
| B7 | During a 300 ms pause of a leader, with 64 lanes, a replica applies positions that were committed in the pause | 0 | not observed |
| B8 | A leader dies during a batch of 30,000; every retry is acknowledged, and each ID is ordered once | 30,000 | held |
| ORD1 | Positions start at 0 and are dense | 99,581 | held |
| ORD2 | At most one call per ID gets `ordered` | 100,467 | held |
| ORD3 | `conflict` names the ID's position, which holds another payload | 2,841 | held |
| ORD4 | A payload refused as `busy` or `unavailable` is ordered only through another call | 869 | held |
| ORD5 | No valid call gets `invalid` or `unauthorized` | 160,507 | held |
| ORD6 | `too_old` is given only below a requested horizon | 1,048 | held |
| ORD7 | An ID with several calls, of which one ended as `unknown`, has one position in all answers | 300 | held |
| ORD8 | Each ordered transaction comes from a call that was not refused | 99,581 | held |
| ORD9 | Each result, of a retry too, is that of the position | 154,739 | held |
| ORD10 | An ID that several clients use gets the caller's own transaction | 1,741 | held |
| ORD11 | `final` has the ID's position and result | 59,170 | held |
| ORD12 | `pending` is given only for a submitted ID | 708 | held |
| ORD13 | A `not_seen` ID is not below `as_of`, and was not acknowledged before the lookup | 5,739 | held |
| ORD14 | `expired` is given only below a horizon, and an ordered expired ID is never `not_seen` | 1,739 | held |
| ORD15 | A head position is above all earlier acknowledgements | 842 | held |
| ORD16 | Commit times never decrease, and lookups give the same ones | 158,751 | held |
| ORD17 | A commit time is between submission and acknowledgement, within 2 ms | 254,368 | held |
| ORD18 | After each fault, no process has exited or panicked, the cluster is ready within 90 s without an operator, and no earlier acknowledgement is lost | 15 | held |
| ORD19 | No new call that starts 0.5 s or more into the loss of a majority is acknowledged during it | 72 | held |
| AVL1 | After the loss of a node or region, each client's calls and each other replica's apply take under 2 s | 4 | held |
| AVL10 | A leader's stalled disk interrupts acknowledgements for under 2 s | 0 | not observed |
| AVL19 | SIGTERM gives exit code 0 within 4 s | 9 | held |
| DSK1 | After a crash or power loss, the cluster is ready within 90 s without an operator, and no earlier acknowledgement is lost | 7 | held |
| DSK2 | The same after lane members start empty | 3 | held |
| DSK3 | The same after a disk is rolled back | 0 | not observed |
| DSK8 | The same after a bit flips in each log segment of a member | 0 | not observed |
| DSK9 | The same after a bit flips in each ID index file of a member | 0 | not observed |
| DSK11 | The same after disks were full | 0 | not observed |
| REP1 | Replicas at one position report one chain hash and state digest | 2 | held |
| REP2 | After a bit flips in each snapshot of a replica, the cluster is ready within 90 s without an operator, and no earlier acknowledgement is lost | 0 | not observed |
| REP3 | The same after some or all replicas start empty | 2 | held |
| REP6 | The same after a bit flips in a replica's results | 0 | not observed |
| REP9 | A replica that computes wrong results after a bit flip in its memory halts (seen by `status` within 2 s), and a correct one does not | 1 | held |
| REP10 | While it is halted, and after its restart, each region gives the right results (the other rows check its balances, statements and tails) | 7 | held |
| REP13 | In the last 2 s of an 8 s partial partition, or pause of two replicas, each client gets positions and results | 0 | not observed |
| LED1 | The operator's list of all accounts sums to zero | 374 | held |
| LED2 | The result of `open_accounts` equals the model's | 516 | held |
| LED3 | The result of `transfer` equals the model's | 86,886 | held |
| LED4 | The result of `multi_transfer` equals the model's | 10,522 | held |
| LED5 | The result of `set_limit` equals the model's | 1,619 | held |
| LED6 | Each rejection has the model's code | 64,102 | held |
| LED7 | Each interest entry equals the model's | 3,109 | held |
| LED8 | An interest run is posted only with a later business date | 38 | held |
| LED9 | Balances equal the model's at their position, in request order | 2,066 | held |
| LED10 | A read includes all earlier acknowledgements, or `min_position` | 3,458 | held |
| LED11 | An account list has the client's accounts, ascending, with the model's balances | 1,392 | held |
| LED12 | A statement page has exactly the model's entries and balances | 1,558 | held |
| LED13 | Each other entry has the right time, submitter, ID, and counterparty or limit | 54,617 | held |
| LED14 | A statement covers its position and time bounds, and all earlier acknowledgements | 1,458 | held |
| LED16 | Pages are consecutive | 100 | held |
| LED17 | After all faults, statements from position 0 are served; no range is ever reported as gone | 3 | held |
| CLI1 | A tail has each readable transaction once, in order, with its result and time | 218 | held |
| CLI3 | The same for a tail that continues at `next_position` | 328 | held |
| CLI6 | A call ends within twice its timeout plus 2 s | 7,847 | held |
| CLI11 | A lookup has one answer per ID, in request order | 2,475 | held |
| CLI17, CLI18 | The HTTP code matches the statuses | 1,249 | held |
| CLI34 | `export` gives exactly its range | 4 | held |
| OPS14 | `verify` accepts the archive after all faults | 0 | not observed |
| OPS15 | After `expire-ids`, no ID below the horizon is acknowledged | 1,064 | held |
| OPS23 | Moves of lane members finish despite a fault | 1 | held |
| OPS25 | A rolling restart interrupts acknowledgements for under 2 s | 1 | held |
| SEC3 | Debits of another client's account, and a bank's operator commands, are rejected | 1,141 | held |
| SEC5 | A bank's tail has only those transactions of others that it may read | 26,766 | held |
| SEC6 | A recipient sees only its own legs of a `multi_transfer` | 3,126 | held |

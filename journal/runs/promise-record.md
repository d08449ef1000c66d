# Clients' record under faults

**No check found a violation.** **Incomplete:** scenario `five-members` left no record; AVL19 has no observation; OPS23 has no observation; OPS25 has no observation. Build: lanecast 0.3.0, SHA-256 600672b6e1489a06. CPUs: 4.

## Method

Unchanged node processes run on one machine, in three regions with round trips of 30 to 80 ms. Three banks and the operator use Python, HTTP and `export`,
and record each request and answer with its times. Signals stop nodes, and packet filters cut them off. Each lane node and replica has its own ext4 image;
a power loss shuts that down without a flush, which lost an unsynced marker file in 23 of 23 cases. In about half of them, a random half of the dirty pages is written first.

After the faults, the whole order is read again; with `history = "discard"`, a live subscription gives it, and late retries and lookups test its survival. A checker that shares no code with Lanecast replays it in a model of the ledger, and compares it with each answer
and with each replica's log of applied positions. Each row below decides only the part of its promise that the check states. The load is about 1,000 postings per second or less,
apart from the batches of B8, so B9 and B10 are not decided. Restores, certificates and clock faults are not exercised.

To show that the checks can fail, one error per row is planted in a copy of a record, such as a moved position, a repeated ID, a missing entry or a late answer. For the
rows on recovery and exit codes, it is a changed outcome. **72 of 72 planted errors were detected** by their row's check.

## Faults

| Scenario | Members | Lanes | Nodes | Log trimmed | Fault steps run | Positions |
| --- | --- | --- | --- | --- | --- | --- |
| three-members | 3 | 6 | 6 | yes | 23 of 23 | 112,135 |
| dedicated-roles | 3 | 6 | 15 | no | 10 of 10 | 39,242 |
| 64-lanes | 3 | 64 | 6 | no | 5 of 5 | 12,042 |

| Fault | Times | Nodes affected |
| --- | --- | --- |
| SIGKILL | 10 | 12 |
| SIGTERM | 0 | 0 |
| Pause (SIGSTOP) | 10 | 16 |
| Cut off | 2 | 2 |
| Cut off, outgoing only | 0 | 0 |
| Cut off, incoming only | 0 | 0 |
| Killed and wiped | 4 | 6 |
| Power loss | 6 | 17 |
| Stalled disk | 2 | 2 |

The steps, of which most cause several faults: `node` 11, `expiry` 2, `group:all` 2, `group:region` 2, `divergence` 1, `group:majority` 1, `cut:regions` 1, `damage:log` 1, `damage:id_index` 1, `damage:results` 1, `damage:snapshot` 1, `damage:statements` 1, `rollback` 1, `slow_disk_and_kill` 1, `group:replica` 1, `blackout_and_wipe` 1, `overlapping` 1, `in_flight` 1, `cut:aggregator` 1, `cut:gateway` 1, `cut:replicas` 1, `cut:own_region` 1, `pause_then_kill` 1, `full_disk` 1, `short_pause` 1.

At least 28,975 postings were unacknowledged at one leader's death. The longest interval without an acknowledgement after the loss of one node or region was 136 ms.

## Requests

| Request | Count | Answers |
| --- | --- | --- |
| Submitted postings | 272,930 | `ordered` 162,105, `duplicate` 97,777, `conflict` 5,642, `too_old` 3,024, `unavailable` 2,778, `unknown` 1,604 |
| Of those, with an ID that was used before | 106,700 |  |
| IDs looked up | 148,180 | `final` 135,900, `not_seen` 10,569, `pending` 1,422, `unavailable` 289 |
| Balance reads | 4,093 |  |
| Account lists | 2,640 |  |
| Head positions | 1,530 |  |
| Statements | 2,739 | 96,347 entries |
| Tail ranges | 1,011 | 663,352 transactions |
| Exports | 11 |  |
| Requests that ended with an error | 272 |  |

## Promises

| ID | Check | Observations | Result |
| --- | --- | --- | --- |
| P1, B1, B2 | Each acknowledged ID and payload is at its acknowledged position in the final order | 259,882 | held |
| P2, B3 | Each position that any replica process applied equals the final order, without a gap | 790,671 | held |
| P3, B4 | No client and ID occurs twice in the final order | 163,419 | held |
| P4, B5 | After the crash or pause of one node, no interval without an acknowledgement reaches 2 s | 10 | held |
| P5, B6 | From 3 s after a lane lost its majority, each new call is refused (per outage) | 1 | held |
| P6 | Each transaction follows all that were acknowledged before its first submission | 163,419 | held |
| P7 | A replica that starts from a snapshot continues at the right position (peers' memory is not measured) | 13 | held |
| P8 | After the faults, with each region leading in turn, retries of old IDs get `duplicate`, their position and a result | 51,905 | held |
| P9 | After the loss of a region, acknowledgements resume within 2 s, and none is lost | 2 | held |
| B7 | During a 300 ms pause of a leader, with 64 lanes, a replica applies positions that were committed in the pause | 1 | held |
| B8 | A leader dies during a batch of 30,000; every retry is acknowledged, and each ID is ordered once | 30,000 | held |
| ORD1 | Positions start at 0 and are dense | 163,419 | held |
| ORD2 | At most one call per ID gets `ordered` | 166,230 | held |
| ORD3 | `conflict` names the ID's position, which holds another payload | 5,642 | held |
| ORD4 | A payload refused as `busy` or `unavailable` is ordered only through another call | 2,778 | held |
| ORD5 | No valid call gets `invalid` or `unauthorized` | 272,930 | held |
| ORD6 | `too_old` is given only below a requested horizon | 3,024 | held |
| ORD7 | An ID with several calls, of which one ended as `unknown`, has one position in all answers | 541 | held |
| ORD8 | Each ordered transaction comes from a call that was not refused | 163,419 | held |
| ORD9 | Each result, of a retry too, is that of the position | 259,542 | held |
| ORD10 | An ID that several clients use gets the caller's own transaction | 3,846 | held |
| ORD11 | `final` has the ID's position and result | 135,900 | held |
| ORD12 | `pending` is given only for a submitted ID | 1,422 | held |
| ORD13 | A `not_seen` ID is not below `as_of`, and was not acknowledged before the lookup | 10,569 | held |
| ORD14 | `expired` is given only below a horizon, and an ordered expired ID is never `not_seen` | 3,203 | held |
| ORD15 | A head position is above all earlier acknowledgements | 1,530 | held |
| ORD16 | Commit times never decrease, and lookups give the same ones | 299,319 | held |
| ORD17 | A commit time is between submission and acknowledgement, within 2 ms | 423,301 | held |
| ORD18 | After each fault, no process has exited or panicked, the cluster is ready within 90 s without an operator, and no earlier acknowledgement is lost | 38 | held |
| ORD19 | No new call that starts 0.5 s or more into the loss of a majority is acknowledged during it | 98 | held |
| AVL1 | After the loss of a node or region, each client's calls and each other replica's apply take under 2 s | 12 | held |
| AVL10 | A leader's stalled disk interrupts acknowledgements for under 2 s | 1 | held |
| AVL19 | SIGTERM gives exit code 0 within 4 s | 0 | not observed |
| DSK1 | After a crash or power loss, the cluster is ready within 90 s without an operator, and no earlier acknowledgement is lost | 14 | held |
| DSK2 | The same after lane members start empty | 4 | held |
| DSK3 | The same after a disk is rolled back | 1 | held |
| DSK8 | The same after a bit flips in each log segment of a member | 1 | held |
| DSK9 | The same after a bit flips in each ID index file of a member | 1 | held |
| DSK11 | The same after disks were full | 1 | held |
| REP1 | Replicas at one position report one chain hash and state digest | 6 | held |
| REP2 | After a bit flips in each snapshot of a replica, the cluster is ready within 90 s without an operator, and no earlier acknowledgement is lost | 1 | held |
| REP3 | The same after some or all replicas start empty | 2 | held |
| REP6 | The same after a bit flips in a replica's results | 1 | held |
| REP9 | A replica that computes wrong results after a bit flip in its memory halts (seen by `status` within 2 s), and a correct one does not | 2 | held |
| REP10 | While it is halted, and after its restart, each region gives the right results (the other rows check its balances, statements and tails) | 7 | held |
| REP13 | In the last 2 s of an 8 s partial partition, or pause of two replicas, each client gets positions and results | 20 | held |
| LED1 | The operator's list of all accounts sums to zero | 689 | held |
| LED2 | The result of `open_accounts` equals the model's | 986 | held |
| LED3 | The result of `transfer` equals the model's | 139,137 | held |
| LED4 | The result of `multi_transfer` equals the model's | 20,036 | held |
| LED5 | The result of `set_limit` equals the model's | 3,196 | held |
| LED6 | Each rejection has the model's code | 110,902 | held |
| LED7 | Each interest entry equals the model's | 4,394 | held |
| LED8 | An interest run is posted only with a later business date | 64 | held |
| LED9 | Balances equal the model's at their position, in request order | 4,093 | held |
| LED10 | A read includes all earlier acknowledgements, or `min_position` | 6,733 | held |
| LED11 | An account list has the client's accounts, ascending, with the model's balances | 2,640 | held |
| LED12 | A statement page has exactly the model's entries and balances | 2,910 | held |
| LED13 | Each other entry has the right time, submitter, ID, and counterparty or limit | 91,953 | held |
| LED14 | A statement covers its position and time bounds, and all earlier acknowledgements | 2,739 | held |
| LED16 | Pages are consecutive | 171 | held |
| LED17 | After all faults, statements from position 0 are served; no range is ever reported as gone | 9 | held |
| CLI1 | A tail has each readable transaction once, in order, with its result and time | 480 | held |
| CLI3 | The same for a tail that continues at `next_position` | 531 | held |
| CLI6 | A call ends within twice its timeout plus 2 s | 15,432 | held |
| CLI11 | A lookup has one answer per ID, in request order | 4,787 | held |
| CLI17, CLI18 | The HTTP code matches the statuses | 2,242 | held |
| CLI34 | `export` gives exactly its range | 11 | held |
| OPS14 | `verify` accepts the archive after all faults | 2 | held |
| OPS15 | After `expire-ids`, no ID below the horizon is acknowledged | 3,107 | held |
| OPS23 | Moves of lane members finish despite a fault | 0 | not observed |
| OPS25 | A rolling restart interrupts acknowledgements for under 2 s | 0 | not observed |
| SEC3 | Debits of another client's account, and a bank's operator commands, are rejected | 2,147 | held |
| SEC5 | A bank's tail has only those transactions of others that it may read | 59,505 | held |
| SEC6 | A recipient sees only its own legs of a `multi_transfer` | 7,560 | held |

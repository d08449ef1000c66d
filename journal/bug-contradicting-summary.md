# A summary that disagreed aborted or stalled its receiver

**Found by** a model reading the code. No fault on real processes is known that causes it, short of damaged memory or a process of a discarded order.

**Cause.** Gateways, lane nodes, leaves and replicas asserted that a summary had their own position for a round, and replicas and relays that a peer had their own
committed entry. One wrong peer could thus abort all its subscribers. A receiver that had taken a wrong summary ignored all correct ones for good.

**Fix.** A summary that contradicts the receiver's order is logged and ignored, and its sender is not current. If a majority of the roots contradicts it for 300 ms,
the receiver discards its order and rebuilds it from those roots (`merge/src/summary_check.rs`). One root is not enough, because the receiver would then adopt any wrong one.

A gateway, lane node or leaf that starts without an order takes its first positions once two aggregators agree, or after 300 ms (`new_view_accepts_no_summary_that_most_roots_contradict`).
That delays its start by up to that time. One that has fallen behind the low watermark still continues from a single summary.

A replica computes its order from hash-chained entries, so it keeps it. It halts if the summaries disagree for 3 s and none agrees, or if a peer names another entry at
its last committed index and the lane then commits nothing for 3 s (`replica-core/src/stream/agreement.rs`).

**Test.** `merge/tests/order_view.rs`, and the last three tests of `replica-core/tests/scenarios/ordering.rs`.

**What remains.** Two false statements are still trusted. Each needs a node with damaged memory or wrong code, and no fix has been built.

| Statement | Why one copy cannot be checked | Expected failure |
|---|---|---|
| A mark omits a header | An aggregator has no entries to compare it with. A count in the mark would come from the same list. | `mark_that_omits_a_header_changes_no_position` |
| The first summary that a receiver gets is wrong, and no two aggregators agree within 300 ms | The receiver has no order yet | `new_view_accepts_no_wrong_summary_while_the_other_roots_are_silent` |

Waiting for a second copy would find both. It would also stop the service whenever only one member or root is reachable, which P4 and P9 do not allow.

**Cost.** A replica whose own order is wrong serves for 3 s before it halts, where it used to abort at once.

**Left to try** for a mark that omits a header: the mark states its number of transactions, counted from the member's entries, and its receiver compares that with the headers.

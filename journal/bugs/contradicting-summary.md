# A summary that disagreed aborted or stalled its receiver

**Found by** a model reading the code. No fault on real processes is known that causes it, short of damaged memory or a process of a discarded order.

**Cause.** Gateways, lane nodes, leaves and replicas asserted that a summary had their own position for a round, and replicas and relays that a peer had their own
committed entry. One wrong peer could thus abort all its subscribers. A receiver that had taken a wrong summary ignored all correct ones for good.

**Fix.** A summary that contradicts the receiver's order is logged and ignored, and its sender is not current. If a majority of the roots contradicts it for 300 ms,
the receiver discards its order and rebuilds it from those roots (`merge/src/summary_check.rs`). One root is not enough, because the receiver would then adopt any wrong one.

A replica computes its order from hash-chained entries, so it keeps it. It halts if the summaries disagree for 3 s and none agrees, or if a peer names another entry at
its last committed index and the lane then commits nothing for 3 s (`replica-core/src/stream/agreement.rs`).

**Test.** `merge/tests/order_view.rs`, and the last three tests of `replica-core/tests/scenarios/ordering.rs`.

**Cost.** A replica whose own order is wrong serves for 3 s before it halts, where it used to abort at once.

Two further false statements have their own files: [a mark that omits a header](mark-omits-header.md), and [a wrong first summary](wrong-first-summary.md).

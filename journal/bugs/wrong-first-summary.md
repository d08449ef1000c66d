# A receiver without an order took one root's wrong positions

Closed by [checksums from the lanes](../summary-checksums.md), which replace the rules below.

**Found by** a model reading the code. It needs a root with damaged memory, and the other roots silent for 300 ms.

**Cause.** A gateway, lane node or leaf cannot check the first position of a summary if it has no order, or has fallen behind the low watermark. In the first case it waited
300 ms for a second aggregator, and in the second not at all. A longer wait would have stopped the service while only one aggregator is reachable.

**Fix.** The lanes are a second source, and they exist whenever the order advances. Such a summary now needs one of these, and no timeout replaces them:

| Receiver | Second source |
|---|---|
| All | Another aggregator whose summary ends at a point of this one |
| A lane node, after 300 ms | The order point or the low watermark in the committed log of one of its lanes. A leader's order point is never below the low watermark. |
| A gateway, after 300 ms | The low watermark that a lane node has accepted, which its link probes state |

**Tests.** `new_view_accepts_no_wrong_summary_while_the_other_roots_are_silent` and `view_behind_the_low_watermark_accepts_no_wrong_summary` in `merge/tests/order_view.rs`.
The scenario `restarted_nodes_serve_while_only_one_aggregator_runs` shows that one aggregator still suffices. Two older tests of that file relied on the timeout, and now supply a lane's order point.

**Cost.** A receiver that has fallen behind waits for the second aggregator's reply, or at least 300 ms if there is none. A leaf that starts or falls behind while only one root runs
stays unused, and its subscribers use that root. The link probe has a new field.

**What remains.** A cluster file with a single aggregator has no such check. A summary that starts at the receiver's own end is still taken from its first copy, so a
root whose memory is damaged within those new rounds gives wrong positions (`view_accepts_no_wrong_count_in_a_summary_that_starts_at_its_end`, an expected failure).
The lanes cannot confirm those rounds, because they learn their positions from the same summaries. Only a second root can, and waiting for it would stop the order
while one aggregator is reachable.

**Failed attempt.** Every summary with new positions required a second source. That failed 8 of the 17 scenarios of `aggregators` and `latency`. With one aggregator running, delivery exceeded 2 s.
The median time to an acknowledgement was 80 to 87 ms, against limits of 40 to 60 ms.

**Why no check of a summary suffices.** The receiver's inputs in that test are those of a correct run in which the batch has 8 transactions and the other roots have just died. Any rule thus accepts both
or stalls in both. A fix needs new evidence from the lanes, such as a checksum of its counts that each leader computes and the roots only pass on. That changes marks, summaries and entries, and was not built.

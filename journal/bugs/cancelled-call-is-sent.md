# A cancelled call later paid postings that had never left the client

**Found by** a model testing the clients and connectors.

**How it showed.** `submit_many` was cancelled while the link was down. When the link returned, 4,096 postings were sent and posted.

**Cause.** Cancellation aborted the task that waited. The pipeline had no way to withdraw a call, and retried each until its deadline.

**Fix.** `PipelineCore::cancel_call` ends a call in any phase, and frames omit it. Dropping the future of `Submission::wait_for_outcome` calls it, and the Python package holds those futures.

**Test.** `a_cancelled_call_is_neither_sent_nor_resent` and `a_call_is_not_sent_after_its_wait_was_cancelled`.

**Rejected.** Cancelling at every drop of a `Submission` would have silently discarded the payments of programs that never wait, which the API documents as allowed.

**Cost.** A Rust program that puts a timeout around `wait_for_outcome` must submit again under the same ID. Bytes that the socket has accepted count as in flight.

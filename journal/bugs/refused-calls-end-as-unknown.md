# Calls that every gateway refused ended as `unknown`

**Found by** the audit on a busy machine: with a deadline of 1 s, no call was refused during an outage of 2.4 s. A model testing under stress had seen a few percent of such calls.

**Causes.**
- A client that suspected a late gateway counted the attempt as possibly recorded for good, although its refusal arrived a moment later.
- A refused call was resent until its deadline, so it often had an attempt in flight then.
- During an outage, a gateway holds each attempt for up to 500 ms. Only calls refused as stalled waited for the end of the outage.

**Fix.** A call tracks which of its attempts have no refusal. A call without one is not resent in the last 700 ms, or the last quarter of a shorter deadline. Every refused call
waits while its best gateway reports a stall.

**Tests.** `a_call_whose_abandoned_attempt_is_refused_late_ends_as_refused`, `a_refused_call_has_no_attempt_in_flight_at_its_deadline` and
`a_refused_call_is_resent_only_after_the_stall_of_all_gateways`.

**Cost.** A lane that returns within that margin no longer saves the call. Calls that a gateway forwards in the first second of a stall still end as `unknown`, as they must.

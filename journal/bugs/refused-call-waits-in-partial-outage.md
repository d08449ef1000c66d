# A refused call was not resent while its gateway lacked a leader or the replicas

- **Found by** two models, which tested the record of clients' requests and the access rules.
- **Symptom.** With no replica running, a call that was refused once waited until its deadline, while later calls were acknowledged. With the link between a bank's two
  gateways cut, a quarter of its calls ended as `unavailable`.
- **Cause.** Two fixes met. [One](refused-calls-end-as-unknown.md) held refused calls while the credit had `Unavailable`, assuming that the gateway forwards nothing.
  [The other](cut-strands-bank.md) made a gateway report that also while it forwards.
- **Fix.** Only `Stalled` holds a call. A gateway that reports `Unavailable` and cannot forward a call refuses it at once, so the margin before the deadline suffices for the call to end as refused.
- **Test.** `a_refused_call_is_resent_to_both_gateways_that_report_unavailable`. It replaces the half of an earlier test that required the wait.
- **Cost.** A client whose gateways are all cut off resends each call every 100 to 200 ms, as in 0.2.0.

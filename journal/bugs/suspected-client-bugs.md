# Suspected bugs of the clients that did not show

A model tried each on separate processes, once.

| Suspicion | Attempt | Result |
|---|---|---|
| An HTTP node repeats a remembered outcome after a restore | An incomplete batch, then `lane recover` that lost its positions, five other payments, and the same batch within 5 s | All outcomes had their new positions, also on 0.4.0. An outcome that was given before a restore has no epoch; the bank learns of the restore from its subscription. |
| An export ends with `the range is incomplete` for an acknowledged position | 1,457 exports, each of a position just acknowledged, during 33 kills and pauses of lane nodes and of full and apply-only replicas | None failed. A position beyond the head gives that message, which fits the early request that was suspected. |
| The Java client resends a batch per invalid posting | 40,000 transfers, half of them invalid | 1.2 to 3.2 s, since one answer names all invalid ones |
| A bank that reaches only a gateway outside its home region is not served while the two regions are cut | Six payments during that cut | All `ordered` through a relay; all `unavailable` on 0.4.0 |

# Calls ended as `unknown` for 3 s after a lane had lost its majority

**Found by** the audit, now and then, and isolated by a model testing under stress.

**Cause.** The lane without a majority was refused after 1 s, but gateways forwarded to the healthy lanes for 2 s. No round could complete, and a forwarded attempt can no longer be refused.

**Fix.** After 1 s without a complete round, a gateway forwards nothing. Attempts wait in their queue for up to 500 ms, so that a slow failover does not cost them a
retry delay, and are then refused. On processes, the last attempt that got `unknown` was submitted 1.01 s after the loss, instead of 2.0 s.

**Test.** The scenario `outages::minutes_without_a_majority_give_prompt_refusals_and_bounded_buffers`, which counts what a stall admits.

**Cost.** After a stall of 1 to 2 s, the transactions of its second part are ordered one latency later.

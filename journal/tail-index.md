# Tails for 900 banks

[Shared reads](subscribers.md) have replaced this design.

## Problem

A replica allowed 64 tails, and each scanned the whole stream. 900 banks on six replicas need 150 each, which at 1.5 million tx/s
is 225 million visibility checks per second on the apply thread (derived).

There was also a leak: each creditor of a multi-leg transfer saw all its legs. It now gets only its own, and no memo if a leg
is hidden.

## Choice

The first tail that reaches a recent batch lists the readers of its transactions, and the others search that list. The cost is one
pass and one sort per batch, and one binary search per tail and batch. It was not timed.

Pushing each transaction into a queue per tail would save the searches, but a tail would no longer be only a cursor, and slow
readers would need a second path.

History is still scanned per tail, with 16 MiB of credit each, so at most 64 tails read it at once and the others wait. A replica
keeps 32 MiB of recent batches, which is 85 ms at the peak rate. Many banks that reconnect together at that rate will catch up slowly.

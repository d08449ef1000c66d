# The Java client depended on the common pool, and leaked interrupted streams

**Found by** models testing the clients and their environment.

1. With three blocking tasks in `ForkJoinPool.commonPool()`, a posted payment was `UNKNOWN` after 30 s. `HttpClient.sendAsync` completes its future there, whatever executor the client has.
2. About 1 in 100 interrupts near the arrival of a stream's headers left it open, and eight locked the bank out. The body got its subscriber only after the wait, so nobody cancelled it.

**Fix.** `Exchange` calls the blocking `send` on a thread of the library. A subscription stores its exchange and its subscriber before the request starts, so every failure cancels both.

**Rejected.** Completing a future from the body's subscriber: a failed connection is reported only through the future of `sendAsync`.

**Tests.** `answerArrivesWhileTheCommonPoolIsOccupied` and `interruptAtTheStartOfTheResponseLeavesNoStreamOpen`. **Cost.** One more thread per request in flight and per subscription.

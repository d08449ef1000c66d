# Java submissions collapsed with a short timeout

**Found by** a model testing the clients. With a timeout of 100 ms, 13 of 2,800 postings succeeded on a healthy cluster.

**Cause.** A request that missed its timeout was cancelled, which closed its connection. The next one then needed a TLS handshake, missed its timeout too, and was cancelled in turn.
A batch also covered only a 32nd of the timeout, while at most one left every 5 ms.

**Fix.** An abandoned request runs on until it is 2 s old. If its body was not sent, the node gets zeros instead, so the posting stays `UNAVAILABLE`. The rest of a batch that its deadline has cut leaves at once.

| Of 2,800 postings, one per millisecond, on 4 shared CPUs with a new JVM | Ordered within 100 ms |
|---|--:|
| Before | 4 to 66 |
| Only the fix of the batches | 6 to 261 |
| Also a probe after each timeout, to open a connection; removed | 186 and 258 |
| Both fixes | 2,327 and 2,334 |

**Test.** `requestThatMissesAShortTimeoutKeepsItsConnection`. **Cost.** Up to 32 further connections per node, for 2 s.

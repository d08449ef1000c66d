# Java reported a posted payment as invalid

**Found by** a model testing the clients' fixes, in 2 of 2 runs. It needs `jdk.httpclient.enableAllMethodRetry`, and a connection that closes after the node has read a batch. No release had it.

**Cause.** The JDK repeats the request, and subscribes to its body again. `Exchange` had one state for a withdrawn body and a sent one, so it sent zeros. The node's 400 then stood for the first request too.

**Fix.** A withdrawal has its own state. A second subscription to a sent body fails, so the attempt is `UNKNOWN`, and the client repeats it.

**Rejected.** Sending the body again: a `busy` for the second request would hide that the first may be recorded.

**Test.** `ExchangeTest`.

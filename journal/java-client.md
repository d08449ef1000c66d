# The Java client

Most banks run Java, and had only a single-threaded example. The [library](../docs/java.md) had to submit 200,000 payments per second without a second copy of the
retry logic, while the ledger gained eleven operations.

## Binding or HTTP

Only the HTTP client was built. The other column is from the Python package, which binds the Rust client.

| | JNI binding of the Rust client | HTTP API (chosen) |
|---|---|---|
| Retries within the cluster | In Rust, once | In Rust, once: on the HTTP node |
| Logic in Java | None, but Python's 170 lines of session handling would have to become a shared crate | Repeating a request on the next node, and that a refusal does not undo an `unknown` |
| Encoding of operations | In Rust | In Rust; Java passes named fields |
| What a bank deploys | A native library per platform, the cluster file, and routes to all gateways and replicas | One JAR, Jackson and two addresses |
| A defect in native code | Ends the JVM | |
| A silent node | Left after a round trip and `failure_timeout_ms` | Left after 2 s |
| Latency | | One more hop, and a [confirmation of the commit time](../docs/guarantees.md#commit-times) |
| CI | Another Rust workspace; Python's builds for 387 s | 15 s |

Java 17 has no final foreign function API, so a binding means JNI. HTTP had carried 436,000 transactions per second, which left room.
Holds, exchanges, controls and dated IDs arrived while the client was written. They needed no change to the library but the list of operations that move money;
their factories are conveniences.

## What failed

- **A fixed timeout of 1 s for the probe.** A probe tells a paused node from a slow answer, without the doubled load of a hedged request. Behind a proxy that delays each
  connection by 2.2 s, every probe failed and cancelled every request: nothing was sent in 30 s. The timeout is now three times the previous probe's duration.
- **A limit of 32 MiB, at 512 bytes or more per posting.** By the node's formula, that is up to 144 MiB of a quota of 128 MiB. The client now uses that formula, which also
  raises the small postings in flight from 65,536 to about 100,000. The guess that this window limited the rate was not confirmed: see below.
- The class of an exception does not prove that a request was not sent, since the JDK can repeat one by itself. A posting is `unavailable` only if the HTTP client never took its body.

**Invalid postings.** A node named only the first invalid posting of a batch, so each cost one request with the rest of the batch. Of 100,000 transfers with 90,000 invalid ones, valid ones timed out after 60 s.
The refusal now lists all, and that test takes 2.2 s with a debug build. An option to answer `invalid` per posting would save the second request. It was rejected: an invalid posting may have no ID for its outcome,
a node of 0.3.0 would refuse the option, and the list also helps callers that want all or nothing.

A separate check submitted all 15 operations through Python, CSV, JSON lines, HTTP and Java: 140 postings. It compared three banks' tails and 240 statement reads through four interfaces with the expected readers, and found no difference.

The example's test fails if the reversal after a restore is removed.

## Measurements

`Benchmark.java`: transfers with 36-byte IDs on 10,000 skewed accounts, with every outcome and balance checked. The JVM and a default local cluster (release build, six nodes,
emulated regions, data in memory) shared **4 virtual cores**. Times include the JVM's warm-up.

| Conditions | Payments | Payments per second | JVM's CPU time per payment |
|---|--:|--:|--:|
| Compilers on the same cores at idle priority | 3 million | 123,000; 126,000 | 14 to 15 µs |
| The same | 8 million | 199,000 | 6.4 µs |
| The same, at a load average of 120; 65,536 in flight | 6 million | 153,000; 157,000; 147,000 | 6.8 to 8.3 µs |
| Alternating with those; 100,000 in flight | 6 million | 171,000; 124,000; 140,000 | 8.5 to 10.4 µs |
| The final client, at a load average of 26 on 32 cores | 10 million | 305,000; 307,000; 305,000 | 4.5 µs |
| The same | 1 million | 121,000 | 26 µs |
| An independent repetition, at a load average of 130 to 140 | 6 million | 192,000; 164,000; 182,000 | 5.8 to 7.0 µs |
| The same, at 43 to 54 | 10 million | 353,000; 241,000; 194,000 | 3.9 to 6.0 µs |

The HTTP node's process took 3.1 µs per payment in the runs of 10 million, of which 0.6 µs is its replica; all processes together used 3.6 of the 4 cores.
In a short run the JVM's hottest method is AES in counter mode, probably before it gets its intrinsic.

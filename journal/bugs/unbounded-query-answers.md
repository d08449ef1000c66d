# One bank's queries exhausted a replica

- **Found by** a model testing overload.
- **Symptom.** 16,000 pipelined account list queries, 176 KB in all, took a replica from 82 MiB to over 8,000 MiB. It applied nothing for 9 to 18 s.
- **Cause.** Only requests were charged, and one step built the answers of all queries that had arrived or whose position it had reached.
- **Fix.** An answer costs its size, or its CPU time at 256 MiB/s if that is more. Token buckets for each client and for the replica decide whether the next one is built.
  A session also waits while 1 MiB of its answers is unwritten. Such a query has no timeout, and its session is not read while many wait. The client that has had no answer for the longest time is served first.
- **Test.** `query_limits` among the scenarios of `replica-core`.
- **Cost.** One client gets at most 64 MiB of answers per second from a replica, and all get 128 MiB. Each answer reads the thread's CPU clock twice.

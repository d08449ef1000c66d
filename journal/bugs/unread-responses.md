# Unread responses exhausted gateways and replicas

- **Found by** a model testing overload.
- **Symptom.** A bank that sent small requests on 64 sessions and read nothing took 2 GiB on a gateway or replica. Three banks took a lane node to 5,303 MiB.
- **Cause.** Only each session's queue had a limit. One read of tiny frames also became 100,000 allocations per session, and a gateway limited no request without a transaction.
- **Fix.** Each role sums the queues per client and in all. From a first threshold, a session is read only once its responses are written. Beyond a second, the sessions with the largest
  queues are closed. A connection keeps at most 1,024 decoded frames. A gateway reads 50,000 requests without a transaction or ID per second from one client.
- **Fixed later.** [The input that a session holds](incomplete-frames-exhaust-memory.md).
- **Test.** `limits_the_unread_responses_of_one_client_and_serves_another` and `reads_no_request_of_a_client_with_many_unread_responses_until_it_reads` in `transport`, and the unit tests of
  `response_budget`, `request_limiter` and `frame`.
- **Cost.** Two atomic additions per response and per write. A client that leaves 32 MiB unread must read before it can send more.

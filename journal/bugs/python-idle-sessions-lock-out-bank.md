# Idle Python clients locked a bank out of all gateways

- **Found by** a model testing the clients.
- **How it showed:** with 3 gateways, 34 clients of one bank each submitted once and made 4 concurrent reads. 65 s later, `submit` still found no free session.
- **Cause:** a client kept the sessions of its 4 pooled readers and of its pipeline until it was closed.
- **Fix:** both close their connections after 5 s without use. The objects remain, so readers keep their ranking of nodes and their observed position.
- **Tests:** `test_an_idle_client_closes_its_sessions_and_reconnects` and `only_an_idle_pipeline_releases_its_connections_and_the_next_call_redials`.
- **Rejected:** dropping the pipeline, as [the `http` role](http-idle-sessions-lock-out-bank.md) does. The first connection of a new one raises an exception
  during an outage or a suspension, where an established one gives each posting an outcome.
- **Elsewhere:** the Rust library has no pool; its caller owns each `Reader` and `Client`, and can call `release_connections`.
- **Cost:** the first call after a pause of 5 s needs new handshakes.
- **Regression:** a model testing this fix found that forked workers kept each released session open, until the bank had none left. A client's session now ends with `shutdown`,
  in the process that opened it. Test: `test_sessions_end_although_a_child_process_has_their_sockets`.

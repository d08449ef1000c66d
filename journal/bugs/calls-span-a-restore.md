# Clients relied on positions that a restore had discarded

- **Found by:** a model testing the clients.
- **How it shows:** a running `submit` sent debits to a restored cluster that had lost their funding: 500 of 600 valid rows became overdrafts, with exit code 0. A call that waited for its result
  reported its old position with the result of the new order. A lookup reported a lost payment as `final`.
- **Cause:** a pipeline did not know the epoch of its gateways, and a lookup never replaced a position.
- **Fix:** a gateway states its epoch in the reply to a pipeline's hello. If that has increased, `submit` stops before it sends anything, a `Client` obtains each waiting call's status again, and another pipeline ends
  such calls without a result. A lookup accepts a later `not_seen`.
- **Cost:** a new hello and reply. A `submit` on a pipe no longer survives a restore.
- **Tests:** `crates/client/tests/restores.rs`, and `submit_sends_no_row_to_a_cluster_that_was_restored_meanwhile`.

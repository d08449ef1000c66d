# Idle sessions of `http` nodes locked a bank out of all gateways

- **Found by** a model testing the clients.
- **How it showed:** with 9 `http` nodes and 2 of 3 gateways running, a bank sent 12 reads at a time to one node after the other, and stayed
  connected. Even 70 s later, its payments got 503 on every node, and `submit` failed with "client_id=1 has the limit of 64 sessions".
- **Cause:** each `http` node kept up to 16 idle gateway readers, 8 replica readers and a pipeline per certificate. They closed only when that node's
  own permits ran low, or the certificate had no connection.
- **Fix:** in all three pools, a reader closes after 2 s without use, except the latest one. Those and the pipeline close after 60 s without a read or
  submission.
- **Tests:** `idle_readers_release_their_sessions` and `unused_backend_is_released_at_its_idle_timeout`.
- **Rejected:** closing the latest reader after 2 s too. It holds the ranking of failed nodes, so a bank that polls every 3 s with a short
  `timeout_ms` would ask the same partitioned replica every time.
- **Cost:** concurrent reads after a pause of 2 s, and any call after 60 s, need new handshakes, and try a failed node again.

## Sessions in use

- **How it showed:** while the bank sent 16 reads to each of the 9 nodes every second, `submit` still failed.
- **Cause:** one limit covered the bank's own sessions and those of all `http` nodes, which do not know what the others hold.
- **Fix:** the hello of an `http` node says whether the session is for submissions. Native sessions, HTTP reads and HTTP submissions have separate limits per client, and the HTTP
  reads of all clients leave a quarter of a node's sessions free.
- **Tests:** `delegated_reads_exclude_no_submission` and `reproductions/clients/http_read_bursts_lock_out_bank.py`.
- **Rejected:** 64 sessions per `http` node. The reads of four certificates would fill those too, and a bank's share would grow with the fleet.
- **Cost:** the hello differs from that of 0.2.0. A client can hold 2,112 sessions on a node instead of 64.

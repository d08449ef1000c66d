# Rows refused for an expired certificate named wrong causes

- **Found by** a model testing the clients.
- **How it showed:** `submit` said that the client is an auditor, or that the lane has no reachable leader.
- **Cause:** a pipeline that the cluster rejects ends its unsent calls as `unauthorized`, and the rows behind them stay `unavailable`. `submit` printed the causes that these refusals have at a gateway.
- **Fix:** once the pipeline has stopped, such rows have its reason, in the text and in `error`. Their statuses are unchanged.
- **Test:** `row_of_a_rejected_client_names_its_certificate`, with a revoked certificate, which takes the same path.

# A repeated HTTP batch never completed under a rate limit

- **Found by** a model testing the clients.
- **How it showed:** with `transactions_per_s = 500`, a batch of 10,000 ordered about 5,000. Each repetition gave about 4,100 `duplicate`, 5,900 `busy` and nothing new.
- **Cause:** a request has 10 s, and sent the batch from its start. The duplicates used up the rate.
- **Fix:** the node keeps the final outcomes of an incomplete batch under a BLAKE3 digest of its IDs and payloads, and a repetition sends only the rest. The kept outcomes
  are reported only if the cluster has answered a call of the same request, and otherwise as `busy`. They end with the pipeline, and so with any new cluster file.
- **Tests:** `repeated_batch_completes_under_a_rate_limit`, and those of `incomplete_batches.rs`.
- **Rejected:** a deadline that progress extends, since callers rely on the answer after 10 s. A lookup before sending does not compare payloads, so it would hide a conflict.
  A rotating start orders everything in the end, but never answers 200.
- **Cost:** a hash of each request, and about 1 MB per certificate at most. Each node keeps its own outcomes, so behind a load balancer a batch needs more repetitions.

# The upgrade compared only a sample of the trimmed IDs

- **Found by** the author of the [comparison](wrong-id-hash-key.md), who stated it as a limit.
- **How it showed:** an index that lacked one ID beyond the first 64 chunks finished its comparison without it. A retry of that ID would be paid again.
- **Cause:** the comparison ended after 64 chunks without a difference.
- **Fix:** it reads every chunk. Every 256 chunks it stages one record that it already has, from which a restart resumes.
- **Test:** `comparison_adds_an_id_beyond_its_sample`.
- **Cost:** after the upgrade, a trimmed lane admits nothing until its comparison ends. A node requests at most 16,384 IDs per 16 ms, so by calculation
  a billion trimmed IDs take at least 16 minutes.

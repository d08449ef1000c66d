# An upgrade skipped the ID comparison of a former member

- **Found by** a model testing the upgrades.
- **How it showed:** a node ran 0.2.0 with a wrong `id-hash-key`, and its lanes moved away before the upgrade and back after it. It paid 100 of 100 retries again.
- **Cause:** the first start stored the key's check value for the whole index, but recorded a comparison only for lanes that listed the node and had no gap.
- **Fix:** it records one for every lane with trimmed batches. A retired lane runs it on its return, and until then marks its chunks, so that their receiver compares.
  0.3.0 and 0.4.0 have already stored such check values, so in a cluster whose ID has no check value, every start records it for the retired lanes.
- **Test:** `former_member_with_ids_under_a_wrong_key_compares_them_when_it_returns`, in the simulator, with and without a stored check value.
- **Cost:** in such a cluster, a returning member reads the lane's trimmed IDs from all members, and so does one that copies from a restarted former member.

## What remains

Both cases are expected failures in the simulator. The fixes were rejected by reasoning, and not tried.

| Case | Fix | Why it stays |
|---|---|---|
| The lanes have already returned under 0.3.0 or 0.4.0 | Compare every lane once more | The index equals a compared one, so every member of such a cluster would compare, under a new mark in its manifest. Each lane would [admit nothing meanwhile](upgrade-compares-a-sample.md), within a rolling upgrade. |
| Only a former member has an ID under the right key | Wait for former members too | A comparison has no timeout, and a former member's machine is usually gone. Its lanes would stop until `node remove`. |

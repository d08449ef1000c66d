# An upgrade skipped the ID comparison of a former member

- **Found by** a model testing the upgrades.
- **How it showed:** a node ran 0.2.0 with a wrong `id-hash-key`, and its lanes moved away before the upgrade and back after it. It paid 100 of 100 retries again.
- **Cause:** the first start stored the key's check value for the whole index, but recorded a comparison only for lanes that listed the node and had no gap.
- **Fix:** it records one for every lane with trimmed batches. A retired lane runs it on its return, and until then marks its chunks, so that their receiver compares.
  0.3.0 and 0.4.0 have already stored such check values, so in a cluster whose ID has no check value, every start records it for the retired lanes.
- **Test:** `former_member_with_ids_under_a_wrong_key_compares_them_when_it_returns`, in the simulator, with and without a stored check value.
- **Cost:** in such a cluster, a returning member reads the lane's trimmed IDs from all members, and so does one that copies from a restarted former member.

## The two further cases

Both were first rejected by reasoning.

| Case | The objection | What was built | Test |
|---|---|---|---|
| The lanes have already returned under 0.3.0 or 0.4.0 | Every member would compare again, and its lane admit nothing within a rolling upgrade. The mark would need a new manifest, which 0.4.0 could not open after a rollback. | The objection was wrong. An upgraded node compares as a follower, while the others lead, and the mark is an empty file that 0.4.0 ignores. That also replaces the recording at every start. | `member_with_a_check_value_and_ids_under_a_wrong_key_compares_them` |
| Only a former member has an ID under the right key | Its machine is usually gone, and it holds only a part of the range, so it refuses | A retired lane exports whatever it has to a comparison, which waits 10 s for each listed former member. | `comparison_finds_an_id_that_only_a_former_member_has` |

Only clusters that 0.2.0 or earlier has created pay for this: each node reads its trimmed IDs from all members once. A model testing the fix showed that a restored backup of 0.4.0 then needs every member to run, if only empty; `status` names the absent one.

## What remains

A former member that is silent is skipped. Waiting for it would stop the lane for every dead machine that the file still lists, and for one that was emptied, which hosts no lane and cannot answer. It would also deadlock a rolling upgrade:
0.4.0 refuses a range that it holds in part, and its turn comes only once the waiting node is ready. `comparison_finds_an_id_that_only_an_absent_former_member_has` is expected to fail.

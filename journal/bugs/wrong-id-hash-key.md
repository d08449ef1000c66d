# A wrong `id-hash-key` paid every retry again

The case of an absent member is closed: [the comparison waits for every member](../id-comparison-waits.md).

Found by two models, testing the operator's tools and the restore procedures.

## How it showed

After one flipped bit in one lane node's key, that node found no ID that its index had flushed, and posted 100 of 100 retries again. `node replace`
passed a damaged `authority/id-hash-key` on to a new machine. A restore built the index under another cluster's credentials, and 20 of 20 retries were paid twice.

## Cause

The key is 16 raw bytes, and nothing tied it to the cluster, to an index or to a chunk of copied IDs.

## Fix

| Where | Rule |
|---|---|
| `init` | The cluster ID is the key's check value and a hash of that value. Every load of a key file checks it. |
| Start, `restore`, `lane recover` | The credentials must be of the cluster file's cluster before anything is replayed. |
| ID index | The manifest has the check value. An older index gets it only if it finds the first and last ID of each retained batch, and all of them unless those two have the batch's own positions. One ID was not enough: a model testing the fix began a batch with a repeated ID. |
| Trimmed entries | Such an index then compares their IDs with those of every member, and adds those that it lacks. The union is safe whichever side is wrong: no lookup finds a record under a wrong key. One peer was not enough: it may lack the same IDs. |
| A member that is away | Admission waits 2 s for it. A background comparison, stored in the manifest, waits until it returns. |
| Copies | A gap that is filled from an index with an unfinished comparison is compared too. |
| Links | Lane nodes with different keys refuse each other, so no chunk, vote or trimming report crosses keys. |
| A key that disagrees with its index | Either may be wrong. The index is renamed and rebuilt only if a majority of each lane, without the node, has that key. |
| Issuing | Without a check value in the cluster ID, the authority's key must equal at least half of the issued copies beside it. |

An ID that was ordered twice is twice in the other members' indexes. A chunk with both records was invalid, so a rebuild could never have copied it. It now has the first position only.

| Option | Result, by reasoning |
|---|---|
| A new key in the cluster file | Clients of 0.2.0 refuse unknown keys, and an operator can delete or miscopy one. |
| Rebuild whenever key and index disagree | A damaged key that reaches all members would discard every copy of the trimmed IDs. |
| Count the node itself in the confirming majority | One empty peer with the same damaged key would confirm it. |

## Tests

`fixtures::id_hash_key`, `comparison_adds_the_ids_that_were_hashed_under_a_wrong_key`, `comparison_adds_an_id_that_only_the_second_peer_has`, `id_backfill::tests`, `rejects_a_hello_that_the_certificate_does_not_support` and `id_that_was_ordered_twice_is_copied_with_its_first_position`.
On processes, with data that 0.1.0 and 0.2.0 had written: a key damaged just before the upgrade is refused, and an index with IDs under two keys is rebuilt. 0.2.0 itself ordered 50 of 100 IDs twice in both cases.
A node that 0.2.0 had restored under a wrong key still paid 50 of 50 retries twice with the check of the retained log alone, and none with the comparison.

## Cost

The ID index's manifest has version 3, and a link's hello one more field. The first start after the upgrade reads the whole retained log once; its time was not measured on a large log. A trimmed lane admits nothing until its comparison ends, at 16 ms or a round trip per chunk and peer. The background comparison reads as much again.

## What remains

If only an absent member has an ID under the right key, a retry is paid again until that member has returned and the background comparison has ended. The running members agree
with each other, so only stopping the lane for every absent member would prevent it. `comparison_finds_an_id_that_only_an_absent_member_has` shows that as an expected failure.

If no batch is retained and every member has the same wrong key, no lane node has an ID whose hash it could compare.

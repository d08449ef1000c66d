# One damaged page on each member lost a lane's trimmed IDs

- **Found by** a model reviewing the storage code.
- **How it showed:** a flipped bit in a record page stayed unnoticed until a retry or a merge read it. Damage could thus reach every member. Each then deleted its index, and the lane admitted nothing.
- **Cause:** lookups of new IDs read only filters, and the log's scrub does not cover the index. A node that found damage deleted its whole index, without knowing of a donor.
- **Failed attempt:** `c870ff0` added only the scrub. A model testing it damaged a different page on each member and started all nodes. All three deleted their indexes within seconds.

## Fix

| Part | Rule |
|---|---|
| Damaged index | Its manifest is renamed. A lane's run files stay until the new index durably holds their batches. |
| Export | A node that lacks a gap answers from its damaged indexes. A chunk ends where a damaged range of keys starts or ends, and states the positions that it may lack. |
| Import | It joins the node's own intact records with the chunks of one donor after another, until no position is missing from all of them. |
| Scrub | As in `c870ff0`. |

Key ranges alone do not suffice: the only page of a small run spans all keys.

Rewriting only the damaged run would copy less. It was not built, because it needs a new manifest version and a second path for IDs that the log still has.

## Tests

`id_index::tests::salvage`, `incomplete_chunk_is_joined_with_that_of_the_next_donor`, and on processes `corruption::members_with_different_damaged_id_pages_repair_each_other`.
`damaged_record_page_is_found_without_a_lookup` has a control, because its first version passed without any scrub: a merge read the page.

## Cost

A rebuild keeps the old index beside the staging file and the new one. A lane of which the node is a former member keeps its old runs. `IdChunk` has two more fields.
The scrub reads up to 4 MiB/s. It stops the only member of a trimmed one-member lane as soon as it finds damage, instead of at the first read.

## Limits

The lane admits nothing while some keys and positions are damaged on every running member. The positions are those of whole runs, so this can happen although each record is intact somewhere.
`members_whose_damaged_key_ranges_overlap_repair_each_other` is the expected failure. No fix was tried: an import cannot tell which records a damaged page had, and a missing ID would be paid twice.
A damaged manifest makes all pages of that member unusable, because it holds the seeds of their checksums.

# ISO 20022 files

Banks exchange payments as pacs.008, pacs.002 and camt.053. [The manual](../docs/iso20022.md) has the mapping.

## Choices

| Question | Chosen | Rejected |
|---|---|---|
| Parser | `quick-xml`, streaming. It expands no entity by itself, and was already a dependency. A wrapper around its input limits each token, which it would otherwise buffer whole. | `roxmltree` holds the file and its tree; the tests use it as a second parser. Types generated from the schemas need one set per version, and the schemas in the repository. |
| Check before sending | Keep the postings in memory: about 500 bytes each, and at most a million | Two passes, as for CSV: a pipe needs a copy, and the report needs the references anyway |
| Transaction ID | `UETR`, `TxId`, `InstrId`; later with [claims](pacs008-identity.md) | `EndToEndId` is the customer's, and often `NOTPROVIDED`. With `MsgId` and an index, a file that is generated again pays twice. |
| Memo | Parties, remittance, `EndToEndId` and the date | Without them, a reused `TxId` with the same amount would be reported as settled and not be paid. Now it is a conflict. |
| A refused call | `PDNG` | `RJCT` invites a new payment, although an earlier submission of the file may have paid |
| A repeated ID with equal content | Invalid | CSV accepts it, but here the control sums count both |

## What failed

- **When a statement is final.** The first version wrote `CLBD` if the statement ended below the head of the order. A statement ends after the last *posted* transaction before
  `until`, so a rejected one at the head made a statement until the year 2200 final. The process test failed only when two concurrent transfers were ordered that way; it now appends
  a rejection. The command now asks one replica whether anything is posted from `until` on.
- **A map that contradicts the ledger.** A transfer has no currency, so 2.50 EUR would have moved 250 yen between two yen accounts. Both commands now compare the map with the ledger.
- The fuzz check first tried each input as an account map, which builds up to 128 CSV readers, and ran only 160 inputs per second. It found nothing in 48,000 inputs.

## Public files

None is in the repository. The samples are 65 XML files of `Sebastenhauer/iso20022tester` and `socrates8300/mx20022`, with a map that was generated from each file's agents.
The schemas are from `moov-io/fedwire20022` (pacs.008.001.08, pacs.002.001.10) and `genkgo/camt` (camt.053.001.08).

| Samples | Outcome |
|--:|---|
| 51 | Settled |
| 8 | `AM05`: they share their ID with an earlier sample |
| 4 | Refused: a malformed `UETR`, or no usable ID |
| 2 | The generated map was refused for their currency, `X9X` |

`xmllint --schema` accepted all 63 reports, 51 statements, and one statement of a million entries. Of 80 variants of the example files, as editors and spreadsheets save them,
47 were accepted as expected. The other 33 were refused with their cause: they had changed content, a Markdown fence, or account numbers such as `1.0E+01`.

## Speed

One run each, with a release build. The command and a default local cluster shared 4 virtual cores with compilers at idle priority.

| Command | Time | Peak memory |
|---|--:|--:|
| `submit`, 1,000 transfers | 0.21 s | 34 MiB |
| `submit --check`, a million transfers in 641 MB | 13.5 s | 472 MiB |
| `submit`, the same file | 15.3 s | 668 MiB |
| `statement`, a million entries | 7.0 s | 42 MiB |

Parsing on one thread dominates. It has not been profiled.

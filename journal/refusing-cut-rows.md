# A last CSV row is refused if its last cell may be cut

**Problem.** [A row that was cut within its memo was paid](bugs/truncated-last-memo.md), and the complete row then got `conflict`. The cut input is also a complete file, so
the only safe answer is a refusal that the user can lift: with a line break, or with `--trust-last-row`.

**Rule.** A row without a line break is accepted only if its last cell is not the prefix of another valid value. A test cuts 16 rows at every byte, and found more than the memo:

| Last cell | Before | Now | Reason |
|---|---|---|---|
| Memo, also an empty one | Accepted | Refused | The cut may follow the separator |
| Quoted memo or ID | Accepted | Refused | `"a""b"` is cut to `"a"`. The older entry wrongly advises quoting. |
| Empty `memo_encoding` | Accepted | Refused if the memo is hexadecimal or starts with an apostrophe | Without `hex`, the memo has other bytes |
| Empty or complete `transaction_id_encoding` | Refused | As `memo_encoding` | No encoding is a prefix of the other |
| `business_date` | Refused | Accepted with a two-digit day | A first version accepted any date, but the parser takes `2026-03-3` |
| Quoted or empty number, operation, legs | Accepted | Accepted | A prefix is invalid |

**Rejected.** Refusing every row without a line break is simpler, but also refuses rows that cannot be cut. A trailer with a row count would detect a cut between rows,
but that cut pays nothing wrong, and no bank's file has one.

**Cost.** A complete file from `"\n".join(rows)` with the memo last is refused once. `lookup` still accepts such a row: it changes nothing, and prints the ID that it read.

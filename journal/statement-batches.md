# Statements of many accounts in one query

## Problem

The statements of a bank's 10,000 accounts with a million entries took 89 s, and the export of the same rows 1.2 s. Each account cost a round trip, a scan of the open segment's million keys and all footers. Each *entry* cost
reading and decoding a block of about 500 transactions, because an account's entries are spread over all blocks.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Concurrent queries | The replica has one reader thread, and the work per entry stays |
| A cache of decoded blocks | It must hold every block of the range to hit at all, and must follow repairs and truncations |
| The transaction's ID and time in each entry | One read per account, but a new format and about 60% more disk |
| Derive statements from `export` | No balances and no interest, and the history may be trimmed |
| **A query for up to 4,096 accounts** | The entries are collected first, and their transactions then read block by block |

An answer ends at 65,536 entries or 4,096 blocks, so no query holds the reader much longer than a page did. If a batch fails, its first account is read alone, so a damaged block fails no statement that it did not fail before.
The single query runs through the same code. The command fetches the next answer while it writes the last.

## Results

A local cluster with its data in memory and the client on 4 cores, at a load average of about 90. A million transfers with UUIDs from skewed accounts; whole commands, in seconds. The 89 s are from another run, on three cores.

| | Small | Large |
|---|---|---|
| `statement` | One account: 0.13 to 0.18 | 10,000 accounts: CSV 2.14, 2.43, 2.00; text 1.96, 2.10, 2.08; JSON Lines 1.84, 1.89, 1.91 |
| `export` | 1,000 rows: 0.09 to 0.13 | 1.49 to 2.08 |
| `submit` | 1,000 rows: 0.14 | 2.66, 3.81; the same file again 3.05, 3.66 |
| `lookup` | 1,000 IDs: 0.08 to 0.11 | 10.3, 14.8 |
| HTTP submission | One: 0.10 | 10,000: 0.15 |
| HTTP lookup | One: 0.005 | 10,000: 0.11 |
| HTTP statement | About 75 entries: 0.058 | 10,000 entries: 0.14 |
| Python `submit_many`, at a load average of 25 | 1,000: 0.09 | 4.4, after 7.7 to build the postings |
| Python `look_up_ids` | 1,000: 0.02 | 19.3 |
| Python statement | About 170 entries: 0.096 | |

The largest remaining gap is `lookup`, at exactly its default limit of 100,000 IDs a second. The limit stays: an old ID costs two reads on the thread that admits payments, which is more than this disk serves at that rate.
Why Python takes twice as long as that limit was not traced.

## Limits

- An incomplete page ends the answer, so a range beyond [the segments of one page](statement-scheduling.md#limits) gains nothing.
- HTTP and Python read one account per request.

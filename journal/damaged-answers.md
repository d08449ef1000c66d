# A peer confirms hashes, not the copies that an answer is built from

## Problem

With [confirmation](result-confirmation.md), a replica's hashes equal a peer's before anything leaves it. A model that had not written it stopped a replica, flipped one bit in each copy of a value,
and asked again (`reproductions/clients/damaged_memory_changes_answers.py`). Seven of eight cases gave a wrong answer:

| Damaged value | Wrong answer | Why no hash showed it |
|---|---|---|
| An owner in the ledger's index | A bank read another's balance, and the owner's tail lacked a credit | The digest follows writes, and the index is never written again |
| A row number in that index | Another account's balance | That row has a valid checksum |
| An amount or memo of an applied batch | A tail's row | The chain hash takes the entry's hash, which was verified on arrival. The batch then stays for up to 1,000 rounds. |
| An amount, an ID or an opening balance of the open statement segment | A statement | The indexer has its own copies |
| A balance in the ledger's rows | None | Queries verify their blocks |

Under load, flips of positions in a gateway made two retries `posted` instead of `same_account`. Its cache of 262,144 rejections had no checksum.

## Design

| Copy | Check | Verified |
|---|---|---|
| A batch, from its arrival or decompression | CRC-32C, in the padding of `Batch` | When the indexer or the archive takes it, and when tails read its chunk, at most every 50 ms |
| An entry of the account index | A word of a long range; 7 unused bits of a single account's row number | At each lookup. A miss is compared with the ordered map of ranges. |
| A statement entry; a gateway's rejection | A word in the padding | At each read, and before a store |
| The indexer's balances; its blocks of IDs | A sum per block | The same |

A mismatch stops the process, as in a leader's open batch. A restart recomputes all of these. Halting only the replica would have needed an error path through `is_visible_to` and the indexer's thread.

- **Rejected: checking the index only in queries.** A wrong row number makes apply write to another account's row, with valid block checksums and, unless a sign changes, an equal digest.
- **Rejected: verifying a chunk for each tail.** 900 banks would each hash all bytes to read their own 0.1%.
- **Failed: a plain sum of balances.** With one nonzero balance in a block, the sum equals it, and the script flipped both. The sum is now weighted.

## Cost and limits

About 250 lines, and 4 bytes per long range. The CPU cost was not measured: two more CRC passes over a batch, a third with tails, and one pass over the balances per stored segment.
Still unchecked are the indexes that locate data (of a chunk's readers, of the indexer's accounts, of an owner's accounts), commit times in memory, and the results that wait for the indexer or the archive.

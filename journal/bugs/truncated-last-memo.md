# A last CSV row that is cut within its memo is paid

**Closed:** such a row is [refused](../refusing-cut-rows.md).

**Found by** a model testing the file commands. It is open.

**How it shows.** `a,1,2,1250,invoice 1234` cut to `a,1,2,1250,invoice 12` is paid with the short memo. The complete row then gets `conflict`. Accounts and amount are right,
since a row that is cut in or before them is invalid.

**Why no fix exists.** The cut input is, byte for byte, a complete file: RFC 4180 makes the last line break optional, and editors and `"\n".join(rows)` omit it. A pipe
ends the same way whether its writer finished or died. The reader has only these bytes, so any rule that refuses the cut file refuses that complete one, which the documents
accept. A file that is cut between two rows is undetectable for the same reason.

| Option | Why not |
|---|---|
| Refuse every last row without a line break | Refuses ordinary files that work today, and the whole file with them |
| Refuse it only if the earlier memos are quoted | A cut within quotes is already refused. Most writers quote only where needed. |
| Wait for a regular file to grow | A change while reading already stops the command; an interrupted copy does not grow |

A writer avoids it by quoting the memo, by putting another column last, or with JSON Lines.

**Test.** `a_row_that_is_cut_within_its_memo_is_invalid`, which is expected to fail.

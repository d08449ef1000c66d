# Checking a file whole, and the order of its rows

## Problem

Four small files (`crates/lanecast/tests/inputs/`) moved the wrong money under default settings. Seven tests in
`client_commands.rs` reproduced that, with a mock gateway that orders each request last to first.

| File | What happened |
|---|---|
| `excel-major-units.csv` | In euros. `12.50` was refused, while `100` and `2500` were paid as cents. |
| `repeated-id.csv` | One ID had two payloads, and one of them was paid. |
| `currency-code-value-date.csv` | `JPY` and `CANCELLED` were in ignored columns. |
| `fund-then-pay.csv` | The funding row was ordered last. Ten salaries were refused, and a refusal is final. |

## The check

A regular file is read twice, and each read compares its size and modification time with those at the start. Spooling the parsed rows
would save the second parse, but that one runs on its own thread and is not the limit.

IDs are compared by an external sort of 32-byte hash records. `--check` peaked at 71 MiB for 1 million rows, and 103 MiB for 10 million.

The first version checked on one thread, and added 1.6 to 2.3 s to the 4.6 s of a million rows. The file is now cut at line feeds into up to eight
parts. A cut inside a quoted cell, a second header or UTF-16 makes a part fail, and any failure falls back to the serial reader, which
alone reports errors. The parallel pass can therefore only accept.

A pipe cannot be checked first. CSV stops at its first invalid row, because its rows share their units. A JSON line is a program's own
request, and the others proceed.

## The order

| Option | Why not |
|---|---|
| `--sequential` by default | One row per result latency |
| Stop reading at the first row that must wait | A file of funding and payment pairs has two rows per latency (derived) |
| Order all rows that share an account | A payroll from one account becomes sequential |
| Track balances in the client | Other submitters change them |
| **A debit waits for earlier credits; other rows pass it** | Chosen. `schedule.rs` has the argument that a file which posts in file order posts in every allowed order, and a test tries 1,000 random ones against the ledger. |

A row whose predecessor is not acknowledged is withheld, or it would be refused for good. A repeated row takes the rank of its failed attempt: with
a new rank, it would wait for its own withheld dependents.

The first schedule put each row into three B-trees, and the client's user time per million rows was 6.2 s against 2.6 s before. Rows now stay in
a queue and a hash map of credited accounts until one has to wait.

HTTP batches and Python's `submit_many` are unchanged. They take no file, their contract is that of independent transactions, and a chain would
not fit an HTTP call's 10 s.

## Measurements

Diagnostic: a busy 32-core AMD EPYC virtual machine, the default cluster of `local start`, rows of 250 bytes, alternating runs.

| File | Default | Without the new work |
|---|---|---|
| 1 million independent rows, Zipf 1.0; 4 runs | 2.53 to 2.69 s | 2.30 to 2.52 s with `--no-precheck --unordered` |
| 100,000 pairs of a funding and a payment | 1.28 s | 0.92 s with `--unordered` |
| 20,000 transfers among the same 25,000 accounts, Zipf 1.0 on both sides | 12.7 s | 0.24 s with `--unordered` |

The last file is the price: its busiest accounts pay each other, and each link of that chain takes one acknowledgement.

About 60 generated variants each of a file in minor and one in major units (separators, encodings, number formats, title and total rows) gave
no silent misread. Each was read as the original, had a changed memo and got `conflict`, or was refused whole.

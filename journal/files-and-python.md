# CSV files and the Python package

## What a file may leave open

A payment file passes through spreadsheets and interrupted copies. Each ambiguous form was decided by its worst outcome.

| Form | Rejected option | Why | Chosen |
|---|---|---|---|
| `1250.00`, `1,250` | Accept whole numbers | `1250.00` is probably major units, and `1,250` depends on the locale | Invalid row |
| Last row without a line break | Accept, as RFC 4180 does | `1250` cut to `12` is a valid payment, and the complete row then gets `conflict` for ever | Invalid if it ends in an unquoted number or ID |
| The same | Always refuse | Hand-typed files often end so, and usually in a memo | A memo is accepted |
| An extra empty cell | Ignore it | `a,1,2,1,250,` would pay 1 with the memo `250` | Invalid row |
| 16 digits or more, ending in zeros | Always refuse | One in ten sequence numbers ends in 0 | Refuse until the column has shown an exact value |
| Unknown columns | Ignore, unless the column may be a misnamed memo or a currency (the first release) | A list of dangerous names is never complete: `Currency Code` and `Status` = `CANCELLED` were posted | Refuse |
| `'007` | Strip the apostrophe | An ID may really start with one, and either guess can pay twice | An encoding column says so; otherwise invalid |

The `csv` crate writes, but does not read. It accepts any quoting, so an unclosed quote in a memo would send the following rows to the
recipient as text instead of paying them. It also treats `, "a, b"` as two cells. The reader has its own strict splitter.

Wrong guesses that tests found: `encoding_rs_io` with `utf8_passthru` keeps an explicit encoding after a UTF-8 byte-order mark, despite
`bom_override`; and one rule for IDs and memos put an apostrophe before every multi-line memo.

## Rows in flight

The fixed window of 32,768 rows allows 200,000 tx/s only below 164 ms from submission to result (derived). A larger fixed window fails under a rate limit,
because a call's deadline runs while it waits in the client: at 1,000 tx/s, three quarters of 131,072 rows would end as `busy` (derived).
`SubmitWindow` follows the rate of answers instead. Its first version allowed 2 to 4 s of answers whatever the deadline: with a limit of 2,000 tx/s and
`--timeout 8`, 3,518 of 30,000 rows ended as `busy`. Scaling that period with the deadline left 898. Answers are counted in input order
and so in bursts, which a short period takes for a high rate. The rate is now averaged over at least half a deadline, or from the start.

## Python

`pyo3-async-runtimes` was not used. Here no Rust thread takes the GIL: a call is a task whose `JoinHandle` the Python side polls, with a
waker that unparks a thread or writes to a socket that the event loop watches. One mechanism serves both clients, and nothing can call
into an interpreter that is shutting down.

A cancelled wait can discard a batch that its task has already taken from the tail. The Python object therefore owns the position and passes it
with each call, and a tail that is elsewhere is reopened.

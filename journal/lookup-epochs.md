# A lookup's statuses are of one epoch

**Problem.** A lookup [kept its conclusive statuses across a restore](bugs/batches-span-a-restore.md) while it retried the other IDs, so one answer mixed two orders.

| Option | Verdict |
|---|---|
| An epoch in `Response::LookUp` | Changes a client message |
| Start again after every reconnection | A large lookup never ends while gateways fail over |
| The hello of pipelines, whose reply names the epoch and whose session ends with it | Chosen: no new message, and no round trip |

**Mechanism.** `NodeLink` keeps the highest epoch of its gateways, and asks none with a lower one. `Lookup` resets all statuses when that epoch rises, also if the new gateway
never answers. Rust, Python and HTTP share this code. The sessions of an `http` node had the epoch only for submissions, so the client's change alone would have left HTTP wrong.

The command makes one call per 65,536 rows, or per line of a slow pipe, and cannot take printed rows back. Printing them again would break one answer per row, and needs all
IDs of an endless pipe. It exits with 2 instead, as `submit` does.

**Cost.** None within an epoch. An `http` node's sessions for reading reconnect once after `lane recover`.

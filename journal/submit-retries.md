# `submit` retries each row itself

**Problem.** On a pipe, `submit` answered `unavailable` at the deadline and left the retry to the writer. It then had to guess whether a repeated debit belonged at its first
index or its new one. [Four rules later](bugs/repeated-debit-overtakes-funding.md), a debit could still pass its funding and end as an overdraft. The proof that no rule works assumes
that the writer repeats rows.

**Mechanism.** A row keeps its index until it has a final status. Rows whose calls time out are sent again in input order, and no row enters the window meanwhile, so the pipe blocks.
A transient status is printed only when the command is ending. `Schedule` therefore treats a copy like any other row, and a failure as permanent.

| Option for `--timeout` | Verdict |
|---|---|
| Keep the default of 30 s, and exit | Safe, but every long outage ends the pipe's writer too |
| Exit at the first call that times out | Fails a file on a link that slows down, where calls time out while rows still get positions |
| Exit if no row got a position in the last half of the timeout | Alone, a trickle of independent rows postpones the exit until the window of 131,072 rows is full |
| The same, and read no row during a retry | Chosen: only the rows in the window can postpone it |

A missing result is not retried without progress. No row depends on it, and a result that no replica has would block the command for good.

**Deleted.** The repetition keys, logical times and failure index of `schedule.rs`, `recent_keys.rs`, and the command's stall detection: 362 lines removed and 153 added.

At first a regular file lost its default timeout too, and a stall exited with 2. A file had no wrong answer, and that change would hang a scheduled job during an outage, so
files keep the 30 s and exit code 1 of 0.3.0. A pipe was silent for 30 s before its first note; it now has one after 5 s.

**Cost.** Without `--timeout`, a pipe waits for as long as the outage lasts. A pipe's payloads are kept until their answers, within the pipeline's 32 MiB.

**Throughput.** One million transfers with skewed accounts, all posted; release builds, alternating, each on a new cluster of 3 lanes with 3 members and 3 replicas. The client and all
nodes shared 4 cores of a busy AMD EPYC machine, so the wall times are within their noise. In one new run, 18,301 rows were resent and reported as `duplicate`.

| Input | Wall time before (s) | After | Client's CPU time before (s) | After |
|---|---|---|---|---|
| File | 5.19, 4.88, 5.63 | 4.18, 5.13, 5.04 | 4.94, 4.66, 4.75 | 4.37, 4.28, 4.17 |
| Pipe | 4.11, 4.82, 4.57 | 3.46, 4.09, 5.07 | 3.51, 3.32, 3.24 | 2.73, 2.81, 3.25 |

# The load generator

## Problem

`bench` must offer more than a million postings per second, open loop, from 900 authenticated clients, on the machine
that also runs the cluster. It must record every call for the checker, and its own delay must stay visible: a
generator that falls behind silently makes the system look faster than it is.

## Design

- **One schedule per bank.** Each bank draws its own Poisson process along the phases' cumulative posting count. The
  sum is one Poisson process of the phase's rate, so nothing samples a bank per posting or hands postings between
  threads, and a seed gives the same traffic for any number of threads or machines.
- **Bytes are a function of (seed, bank, sequence).** Retries, conflicts, fingerprints and history rows regenerate
  them. A call costs one record of 40 bytes, in memory that is touched before the phases. Fingerprints are computed
  after the run.
- **Accounts follow a Zipf law by inverting its integral:** one `exp` and no table of 10 million weights. A test
  holds each rank within 5% of the exact law.
- **Results are predictable.** The overdraft limit exceeds the sum of all ordinary amounts and an overdraft exceeds
  any balance, so every result is known whatever the order, and `bench` checks it. A conflict is sent only after the
  original's acknowledgement, so the original always wins; two payloads that race are left to other tests.
- **Histograms merge.** Latencies are accumulated per set of banks and then merged, which is also what several
  machines would have to send to one report.

## Flush interval

This per-bank interval was later replaced by the client's `linger`; see [peak load](peak-load.md). The generator now
hands over due postings on every 1 ms tick.

A bank flushed at most once per interval; a posting of an idle bank left on the next tick. The generator's lag ran
from the due time and included that wait.

Measured with 400,000 postings per second for 4 s, 900 banks, 9 lane nodes and 6 replicas, on a 32-core virtual
machine that was busy with builds. The generator used 7 threads at 1 / 1 ms, 6 at 2 / 2 ms and 5 at 2 / 4 ms. The
settings alternated over three rounds. In the third the load average was 29 to 38,
so its figures show only that the lag is reported when the machine is oversubscribed.

| Interval, busy / other banks | Timer | Client cores | Lane node cores | Lag p50, ms | Lag p99, ms |
|---|---|---|---|---|---|
| 1 / 1 ms | timerfd | 5.0, 5.0, 2.4 | 10.5, 9.5, 5.5 | 0.5, 0.5, 3.1 | 2.7, 1.8, 55 |
| 2 / 2 ms | timerfd | 4.6, 4.6, 2.9 | 9.8, 9.4, 4.9 | 0.9, 0.9, 1.6 | 2.9, 2.6, 19 |
| **2 / 4 ms** | timerfd | 4.1, 4.0, 2.4 | 9.6, 9.1, 5.6 | 1.2, 1.1, 2.1 | 6.1, 4.0, 19 |
| 2 / 4 ms | tokio interval | 3.7, 2.7, 2.6 | 9.3, 7.8, 7.0 | 1.3, 1.8, 1.8 | 14, 16, 18 |

2 / 4 ms costs the least CPU, about 0.6 client cores less than 2 / 2 ms, but leaves only 1 ms below the 5 ms limit of
`schedule_kept`. The tokio timer had a worse p99, but the machine's load was rising during its runs, so that
comparison is not conclusive.

## Wrong guess: the cost of a flush

The plan was about 3 cores for the clients at 1 million postings per second, from 8 µs per flush. Two runs at that
rate, on the same busy machine, took 5.0 and 4.4 cores, hardly more than at 400,000. The cost therefore follows the
number of connections and frames, not of postings. In the profile of the second run, the kernel had 54% of the
process's samples, 13 points of them for zeroing new pages, and generating a posting had about 1%. The estimate that
sizes the thread pool was raised from 14 to 24 µs per flush, because the five threads above were 80% busy. Fewer
answer frames per bank are the next thing to try.

## Child processes

Children must die with a parent that gets SIGKILL, which takes the parent-death signal. Setting it between `fork` and
`exec` needs unsafe code, and a `fork` in the middle of a run would make gigabytes of records copy-on-write just when
a restart is being measured. That cost was not measured. Instead the child sets the signal as the first step of
`main`, and the parent uses `posix_spawn` from a thread that never ends, because the signal follows the spawning
thread.

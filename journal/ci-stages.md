# CI's stages run side by side

## Problem

A whole run took 2,417 to 2,615 s on 32 cores. Seven stages ran one after another, although their processes mostly wait: during the process tests the load average was 3 to 12.
A failed stage ended the run, so each run showed one failure. One test had hung for 11 minutes.

## Options

| Option | Finding |
|---|---|
| All tests through nextest, 14 at once | 1,514 tests took 324 s on a machine with a load average above 100, and 6 that bound a latency or a rate failed. It also does not run the README's command. |
| All stages at once on all CPUs | Not tried: the builds and the simulator would starve the same tests. |
| **Two phases.** First all that does not depend on timing, on all CPUs; then real processes, on disjoint CPUs | Chosen |

`cargo test` has no timeout per test, but prints a line whenever a test ends. Ten minutes without a line therefore end it, and its log names the tests that still ran.
The ignored tests run under nextest, whose `threads-required` stands for the semaphore that tests share within one process. A test cluster counts as 4 CPUs instead of 8; the same tests pass on 2.

A whole run now takes 1,526 s: 11 minutes for the first phase and 14 for the second.

The ignored tests that are not heavy later moved from the end to the 16 CPUs that the README's command leaves after 9.5 minutes. That shortens the second phase from 18.5 minutes to about 15.

## What went wrong first

- The model waited for the debug build (350 s), and then ran alone for 272 s. It now has its own target directory.
- The README's command takes 11 minutes on 16 CPUs, because it runs its executables one after another. One of them takes 159 s, mostly in one single-threaded scenario. The audits ended
  after 4 minutes and left the other 16 CPUs idle, so the reproductions (123 s) and the heavy tests (248 s) now follow there.
- Cargo replaces `target/debug/lanecast` whenever a command selects other features. Stages that run beside cargo therefore use copies.
- `five_random_old_disk` missed its event `SkipBeatsBatch` once. The threads of a random search share one step count, so their executions depend on the scheduler. The first fix continued
  with new seeds while an event was missing, which a review rejected as a rerun. The same steps are now divided among 32 fixed seeds.

## Bugs that the first runs found

Each change of the simulated code reshuffles the random runs, so the authors' samples of 200 to 2,500 seeds had missed causes that occur in 1 to 4 seeds of 10,000.

| Symptom | Cause |
|---|---|
| Four seeds never converged | [The required log of a learner](test-review-0.4.0-votes-and-ids.md), and a gap in the injector's budget |
| Two seeds violated P1 after a restore | [A sole voter answered a retry](restore-manifest.md) |
| In one seed, two calls never ended beside a working gateway | An overdue call is diverted to the standby. A degraded standby hands its calls back without an answer, and only an answer ended the diversion, so the call was sent there about 170 times a second. A diversion now lasts one attempt. |
| In two later seeds, a copy of IDs never began | A restart replayed a checkpoint without its horizon and policies, so the member waited for a horizon that it already had, and purged nothing |
| In one later seed, an emptied replica downloaded the same state every 700 ms, and no replica gave results | The first guess, that a complete download counted as stalled, changed nothing in the trace. The donor kept six snapshots: two pinned, two newest, and two whose leases had outlived their downloads. It therefore dropped the one in use. An idle lease now goes first. |
| Two fuzz targets failed their round trip | The decoders accepted objects of version 4 that no writer produces |
| Nine corruption tests got `busy` for 60 s | [A leader's wait for a confirmed time](suspended-leader.md) counted as congestion |

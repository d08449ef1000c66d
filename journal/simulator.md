# The deterministic simulator

## Problem

Recovery (incarnations, learners, the old-disk check) had run only in a few tests on real processes,
which cannot tear a sector, replay a failure or try many interleavings. The budget was 100,000 seeds in
5 minutes on 30 cores: about 80 ms per seed.

## Decisions

- **Claims, not a second consensus.** The oracle does not compute what is committed. It takes each
  process's claim (a commit index, a summary's frontier, a feed's commit) and checks it against all
  earlier claims and against the disks. A second implementation of the commit rule would need the
  membership rules too, and would share their mistakes. Counting plain disks found bug 1.
- **Answers are checked when the gateway sends them**, not when they arrive. An early acknowledgement
  would usually have become true in transit.
- **Worker processes, not threads.** The release profile aborts on a panic, and a thread in an endless
  loop cannot be stopped.
- **Messages are values.** The codec has its own tests and fuzz targets. The write-ahead log is real.
- **A subset of fault kinds per run**, and faults timed to elections and membership changes. Even so,
  only 35 of 6,000 seeds truncate a membership change; that is the rarest state.

The first version took 20 ms per seed (5 s of virtual time) with no profiling, so the fault phase was
made three times longer: 45 ms, 9 s and 58,000 events. Figures are from 6 cores of a busy machine.

## Bugs found

Each has a test in `crates/simulator/tests/regressions.rs` that fails without the fix.

| # | Symptom | Cause | Fix |
|---|---|---|---|
| 1 | An entry of a five-member lane committed on two disks (10 of 1,500 seeds) | With two nodes rejoining, both old incarnations were removed before either new one was added, which left three voters | While the voters are one short, an incarnation is replaced in one step. With an even count, the majorities intersect. |
| 2 | A refused transaction entered the order (3 of 10,000) | A duplicated `Forward` was refused, and then admitted after an election. TCP does not duplicate, but the protocol claims to tolerate it. | A lane process decides each request ID at most once |
| 3 | A client made no progress for 2 s after its gateway paused (1 of 10,000) | Its other connection was half-open after a power loss. The one status request had been acknowledged by the old kernel, so nothing provoked a reset. | The request is repeated every 500 ms |
| 4 | An answer took 1.85 s although the transaction was ordered at once | The gateway had missed summaries and continued from the floor, so no summary named the entry. Only the lane's next batch or the 2 s timeout ended the wait. | Entries that may be below the floor time out after 100 ms |

Bug 4 failed no seed. It was the slowest resumption of 30,000, which the summary prints. Background
load hid it, so half of the runs now stop the load at the last fault, and the bound also covers
postings that were outstanding then.

The fix of bug 2 keeps its state in memory, so a duplicate that reached a later process of the node
would still pass. A connection ends with its process, and the simulator assumes the same.

## Mistakes of the simulator

- Seven apparent P4 failures were probes whose ID the load had reused with another payload first. They
  were answered `conflict` in time.
- Two runs never converged because a node restored from a copy counted as recovered once it was a
  voter. Until it has caught up it may lack what it confirmed, so a second data fault in that lane was
  outside the fault model, and the lane was right to wait.

## A consumer that followed the cache's eviction for ever

Seed 2286 missed the 2 s bound: a restarted replica replayed one lane at exactly the live rate. A disk
read ended at the last evicted entry, and by the time it completed, three more had been evicted, so the
cursor never reached the cache. A read now extends through the committed and synced entries.

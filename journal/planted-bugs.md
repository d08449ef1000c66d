# Showing that the simulator catches bugs

## Problem

A simulator that passes every seed may be unable to fail. Known bugs must make it fail, and must never ship.

## Choice

**Patches, not Cargo features or switches.** Features put the bugs into the product's source, and `--all-features`
would compile them in. Patches can go stale, so the script fails when one does not apply.

**A search, not a recorded seed.** Any change of timing changes what a seed does. Seeds run from 0 in groups of 200
until the violation appears, for at most 20,000.

**Only the expected violation counts.** With `vote-with-empty-disk`, 98 of 600 seeds failed, 85 of them by a liveness
timeout. With `skip-on-replica-timer`, 153 of 318 failures were the product's own assertions. Neither shows that
the oracle works.

## Measurements

Seeds 0 to 599. The simulator needed no change.

| Patch | Failed seeds | With the expected violation |
|---|---|---|
| `acknowledgement-before-complete-round` | 460 | 460 |
| `uncommitted-tail-ignored` | 397 | 397 |
| `skip-on-replica-timer` | 318 | 165 |
| `marks-across-terms` | 129 | 118 |
| `no-fsync` | 319 | 114 |
| `truncation-at-bad-checksum` | 55 | 55 |
| `id-recorded-on-arrival` | 29 | 20 |
| `vote-with-empty-disk` | 98 | 13 |

The rarest appears about 400 times in 20,000 seeds at this rate.
The script took 93 s with `JOB_COUNT=8` on a busy 32-core machine, including the build of all dependencies.

## Limit

`no-fsync` removes the log writer's call. The simulator has its own disk, so it cannot see a bug below that call,
in `SystemDisk`.

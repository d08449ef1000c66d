# `peak.toml` stalls for seconds without a fault

**Found by** a model running the benchmarks.

**How it shows.** After 6 to 10 s of load, latency grows to seconds, in most runs.

**Cause: the host's disk.** Nine plain threads that write 1 MiB blocks with `O_DIRECT`, and no Lanecast process, got 1,300 to 2,800 MiB/s for the first 8 to 10 GB, and then mostly
360 to 530, in 6 of 6 runs. The cluster writes about 870 MB/s at 1 million tx/s.

`peak.toml` at 1 million tx/s for 16 s, on a 32-core virtual machine, the commits in turn. † marks a late generator. In the last four runs, the host also withheld 22 to 68 CPU seconds.

| Run | Commit | Disk's rate after 9 s, MB/s | p99 on the disk, ms | p99 with `--dir /dev/shm`, ms |
|--:|---|--:|--:|--:|
| 1 | `f292438` | 420 to 610 | 8,368† | 89 |
| 2 | `dc503e1` | 400 to 610 | 8,196 | 77 |
| 3 | `f292438` | 390 to 530 | 10,011† | 98† |
| 4 | `dc503e1` | 820 to 1,000 | 338† | 96† |
| 5 | `f292438` | 810 to 960 | 148† | 94 |
| 6 | `dc503e1` | 810 to 1,080 | 3,457† | 123† |

Every call of the twelve runs was answered, and no delivery gap exceeded 750 ms: the cluster orders at the disk's rate and drains the backlog after the load.

**Not explained:** run 6, in which the host withheld the most CPU time, and one earlier stall at 1.5 million tx/s with the data in memory, when the load needs 27 of the 32 cores.

**Fix.** None. `capacity::overload_is_refused_as_busy_and_ends_without_a_restart` tests the recovery from an overload.

# One machine, up to 0.2.0

Nine lane nodes, 64 lanes, six replicas and 900 banks on a 32-core AMD EPYC virtual machine and its disk. Times are milliseconds in the worst region, cores are those of lane nodes and replicas,
and † marks a late generator. [Benchmarks](../../docs/benchmarks.md#one-machine) has the current figures.

Three runs of commit `cca7316` alternated with three of `abc1c81`, which is 0.1.0 with the fault actions and without the changes for speed.

| Workload | Figure | `cca7316` | `abc1c81` |
|---|---|---|---|
| `peak` at 1 million tx/s, cut to 12 s | p50; p99 | 67, 68, 67; 80, 80, 78 | 71, 72, 70; 102, 107, 84 |
| | Cores | 13.0, 13.6, 12.9 | 17.3, 17.0, 16.8 |
| `idle` | Cores | 1.4, 1.3, 1.4 | 1.6, 1.5, 1.5 |
| `lagging-replicas` | p99: healthy; event; recovery | 74, 74, 75; 73, 73, 73; 109, 112, 112 | † 76, 76, 75; 75, 74, 74; 218, 168, 195 |
| | Catch-up, s; delivery gap | 1.7, 2.0, 1.9; 122, 151, 312 | 3.1, 2.0, 1.9; 671, 317, 389 |

Three runs each of `009559e`. During the second ones, the host withheld up to 4.7 cores. The `peak-` workloads ran at 1 million tx/s, with the
pauses at 5 of 11 s and the kill at 3 of 14 s.

| Workload | Event p99 | Delivery gap | Settled p99 | Settled replica lag | Recovery p99 |
|---|---|---|---|---|---|
| `slow-node-stutter` | 117, 110, 114 | 88, 89, 89 | 106, 106, 106 | 112, 113, 113 | 106, 106, 106 |
| `slow-node-cpu` | 149, 156†, 130 | 253, 157, 121 | 133, 147†, 98 | 135, 146†, 116 | 91, 91†, 91 |
| `slow-node-link` | 230, 315†, 235 | 102, 101, 77 | 110, 177†, 112 | 106, 1,201†, 107 | 114, 133†, 113 |
| `peak-pause-east` | 135, 132, 132 | 90, 85, 85 | | | 111, 119, 113 |
| `peak-pause-central` | 141, 1,548†, 134 | 123, 246, 135 | | | 118, 1,548†, 115 |
| `peak-pause-west` | 138, 137, 141 | 88, 83, 88 | | | 112, 118, 118 |
| `peak-kill` | 147, 158, 135 | 103, 146, 103 | 141, 133, 128 | 140, 139, 136 | 151, 147, 127 |
| `subscribers`, current after 1.1 s; healthy p99 75 | 74, 75, 75 | 17, 16, 15 | | | 74, 75, 75 |

`peak` at 1.5 million tx/s, cut to 9 s, keeps about 27 of the 32 cores busy with the clients and the emulator, and does not hold reliably. Seven runs of `3688e44` to
`5c79cfd` on three such machines had a p99 of 152† (data in memory), 153† and 265†, and four that stalled after 6 to 8 s had 1.8† to 5.8† s. Three runs of `a81ce74`, which alternated with three of those,
had 1.1† to 4.4† s, one of them with its data in memory. The disk of such a machine [falls to about 470 MB/s](../bug-stalls-at-peak-load.md) after a burst of about 9 GB,
and 1 million tx/s writes 870. The stall with the data in memory is not explained.

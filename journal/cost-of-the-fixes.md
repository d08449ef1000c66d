# What the fixes of 0.3.0 cost

`f292438` (0.2.0) and `408aec2` ran alternately on a virtual machine with 32 AMD EPYC cores, three times each:

```sh
lanecast bench workloads/NAME.toml --rate-scale 0.667 --dir /dev/shm/bench
```

All runs ordered about 997,000 transactions per second, with no violation and no unanswered call. Every run is listed.

| Workload | Measure | `f292438` | `408aec2` |
|---|---|---|---|
| `peak` | p99 in the worst region, ms | 103.1, 75.4, 74.8 | 76.3, 75.3, 75.6 |
| | Cores | 23.6, 18.3, 17.6 | 19.2, 18.6, 18.4 |
| `peak-pause-east` | p99 during the pause, ms | 138.6, 135.8, 131.3 | 135.7, 137.6, 136.6 |
| | Delivery gap, ms | 88, 92, 89 | 91, 95, 89 |
| | Cores | 19.4, 18.5, 17.9 | 19.3, 18.6, 18.6 |

The host took 32 s of CPU time from the first run of `f292438`. The other differences are at most 6 ms and 0.8 cores, which three runs cannot separate from noise.
The data was in memory, so these runs say nothing about disks. Each bug's file has its cost in availability.

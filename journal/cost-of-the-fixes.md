# What the fixes of 0.3.0 cost

`f292438` (0.2.0) and `5164c65` ran alternately on a virtual machine with 32 AMD EPYC cores, three times each:

```sh
lanecast bench workloads/NAME.toml --rate-scale 0.667 --dir /dev/shm/bench
```

The load is 1 million transactions per second, and no run had a violation. Every run of this comparison is listed.

| Workload | Measure | `f292438` | `5164c65` |
|---|---|---|---|
| `peak` | p99 in the worst region, ms | 103.2, 76.1, 75.6 | 76.7, 75.3, 75.4 |
| | Cores | 24.6, 19.4, 18.5 | 20.6, 18.9, 19.3 |
| `peak-pause-east` | p99 during the pause, ms | 136.8, 135.8, 133.9 | 138.2, 134.7, 140.9 |
| | Delivery gap, ms | 91, 93, 88 | 88, 91, 86 |
| | Cores | 20.8, 18.9, 19.5 | 20.5, 19.2, 19.5 |

The host took 14 s of CPU time from the first run of `f292438`. Three runs cannot separate the other differences from noise. An earlier comparison, of `632587e` on a
noisier host, was worse: a p99 of 83, 84 and 82 ms against 127, 77 and 77, and 21.1 to 21.6 cores against 24.3, 19.9 and 20.0.
The data was in memory, so these runs say nothing about disks. Each bug's file has its cost in availability.

# What the replaced mechanisms of 0.4.0 cost

`lanecast bench workloads/peak.toml --rate-scale 0.667`: 1 million transactions of 250 bytes per second for 20 s, with 64 lanes, 9 lane nodes and 6 replicas. One otherwise idle virtual machine with 32 AMD EPYC cores.
Release builds of `39246dc2` and `b23e195` ran alternately, the new one first. No run had a violation, an unanswered posting or a late generator. Latencies are the worst region's p99.

| Data | Build | Acknowledged, thousands per second | Acknowledgement, ms | Result, ms | Cores of lane nodes | Cores of replicas |
|---|---|---|---|---|---|---|
| In memory | `39246dc2` | 998, 998, 998 | 113, 74, 96 | 128, 84, 110 | 9.0, 8.5, 9.2 | 2.14, 2.02, 2.17 |
| | `b23e195` | 998, 998, 998 | 73, 82, 78 | 83, 92, 88 | 8.2, 8.0, 8.9 | 1.85, 1.81, 1.97 |
| On disk | `39246dc2` | 915, 948, 980 | 5,308, 3,119, 495 | 5,317, 3,125, 513 | 8.1, 8.4, 8.6 | 1.98, 2.06, 2.10 |
| | `b23e195` | 928, 947, 983 | 3,734, 2,359, 377 | 3,744, 2,367, 391 | 7.4, 7.9, 7.7 | 1.71, 1.84, 1.82 |

Lane nodes use 3 to 12% more CPU, and replicas 11 to 16% more, in every pair. The new build has the worse p99 in two of three pairs in memory. The cost is not profiled, so the share of each change is unknown. The
candidates are the checksums of [summaries](summary-checksums.md), [buffers](buffer-checksums.md) and [answers](damaged-answers.md), and the [confirmation of results](result-confirmation.md).

On disk, neither build held the rate, and each run was faster than the one before it. They began just after many gigabytes of build output had been deleted, which is the likely cause. Their latencies compare nothing.

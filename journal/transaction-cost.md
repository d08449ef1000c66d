# The cost of a transaction and of a frame

## Problem

`peak.toml` in memory on a 32-vCPU AMD EPYC, 6 s per run, three runs each, alternating. Latencies are west's, in ms.

| tx/s | Commit | Lane nodes, cores | Replicas | Clients | Acknowledgement p99 | Result p99 |
|---|---|---|---|---|---|---|
| 1 million | `b23e195` | 12.9, 10.4, 10.5 | 3.1, 2.9, 2.9 | 5.5, 5.5, 5.6 | 92, 76, 78 | 107, 86, 87 |
| | `9aa249ba` | 10.9, 11.3, 11.8 | 3.8, 3.9, 4.0 | 5.6, 5.8, 6.0 | 79, 77, 80 | 92, 87, 91 |
| 1.5 million | `b23e195` | 14.3, 14.6, 14.3 | 3.8, 3.9, 4.1 | 7.0, 7.3, 7.1 | 1,509, 114, 107 | 1,591, 956, 557 |
| | `9aa249ba` | 14.8, 14.8, 15.0 | 4.4, 4.5, 4.1 | 7.1, 7.1, 7.3 | 122, 112, 111 | 1,710, 1,582, 1,830 |

At 1.5 million the machine is saturated, the generator is late, and the replicas starve first, because they run at a lower priority. Offered 2.5 million,
the two commits acknowledged 1.85 to 2.08 and 1.87 to 1.97 million.

# A flood raises the other banks' latency for as long as it lasts

**Found by** a model that restored the original factor of 1,000 in `flood.toml`. **Open.** [Measured queues](measured-queues.md#real-processes) has later figures.

`lanecast bench workloads/flood.toml --dir /dev/shm/bench` ran alternately on two commits, on an idle virtual machine with 32 cores.
No call of the other banks was unanswered, and no run had a violation. Without the flood, their p99 in the region east is 51 to 52 ms.

| With the flood | `f292438` | `4cd0bdd` |
|---|---|---|
| p99 in east, ms | 101 (late generator), 93, 75 | 91, 75, 97 |
| p50 in east, ms (41 to 42 without it) | 54, 54, 54 | 54, 54, 54 |

The median shows that the rise is not only the flood's start. The cause is not isolated, and no fix was tried.

# Apply-only replicas on separate machines

## Question

On `b23e195`, none of a region's 40 replicas followed 1.5 million tx/s, because 390 MB/s exceed what the machines receive. Loopback has no such limit, and no machine whose
host withholds its CPU. Do 40 replicas stay within 1 s when most of them receive only the operations, while banks wait for results? What then limits 120 replicas, and 3 million tx/s?

## Method

95 virtual machines of 4 cores, taken as they came, at round trips of 30, 50 and 80 ms: 33 lane nodes with gateways, 6 aggregators, 12 load machines, 40 replicas in east (2 full, 38 apply-only), and
two full replicas in each other region. One full replica per region keeps statements. 66 lanes, 900 banks, 10 million accounts, random IDs and memos, default settings. Each run is a new cluster: a ramp of 5 s, then 27 s.
Traffic passes through tunnels that use the machines' cores. Hosts withheld 2.1 to 2.8 cores from the worst lane machine in every run.

A replica's lag runs from a posting's due time to its application, so it contains the wait for the acknowledgement, and the machines' clock difference. Times are milliseconds in the worst region. Every run checked all
positions and results by sums; none had a violation or an unanswered posting. † marks a run in which a generator's p99 lag exceeded 5 ms.

## First fleet: the admission control of 0.3.0

The new builds were compiled without link-time optimization, and `b23e195` with it.

| Build | tx/s | Banks wait for results | Acknowledgement p50; p99 | Result p99 | Apply-only replicas within 1 s | Median one's lag p50; p99 | Full replicas apply, million/s | Cores of a lane process |
|---|--:|---|---|--:|--:|---|---|--:|
| Columns, races † | 1.5 million | Yes | 105; 285 | 497 | 37 of 38 | 101; 241 | 0.78 to 1.36 | 0.85 |
| The same † | 1.5 million | Yes | 90; 1,026 | 1,323 | 0 | 84; 986 | 0.79 to 1.38 | 0.82 |
| The same † | 1.5 million | Yes | 118; 5,726 | 5,759 | 0 | 114; 5,325 | 0.53 to 1.38 | 0.79 |
| The same, 22 s † | 3 million | Yes | 10,822; 38,896 | 38,928 | 0 | 5,321; 35,455 | 1.12 to 1.35 | 0.82 |
| `b23e195` | 1.5 million | No | 91; 172 | | None exists | | From 0.64 | 0.58 |
| Columns, a draft of pull † | 1.5 million | Yes | 108; 690 | 709 | 0 | 107; 451 | 0.66 to 1.36 | 0.82 |
| Columns, races † | 1.5 million | No | 96; 209 | | 38 | 92; 208 | 1.20 to 1.38 | 0.80 |

With the ramp, a replica that follows applies 1.39 million a second.

- **Bytes no longer limit an apply-only replica.** In every run the median one's lag was close to the acknowledgement's latency, on half a core. Its machine was busy for 1.0 cores, against 2.2 with all bytes.
  The one that missed 1 s in the first run had 2.5 of its 4 cores withheld.
- **The misses are backlogs before the order.** In the third run no region's acknowledgements paused for more than 326 ms, but the rate fell to 0.8 million for 4 s, and the last banks' backlog drained 17 s later.
  That looks like gateways that cut their windows; their metrics do not show the windows, so this is an inference.
- All runs with such a backlog had banks that wait for results, and neither run without did. Seven runs on changing hosts cannot tell whether that is a cause.
- **Lane processes cost 40% more than those of `b23e195`:** the lane thread 13.5 to 14.3 s per run instead of 10.3, and the gateway thread 9.0 to 9.7 instead of 7.4. The missing link-time optimization is one part.
- The wrong guess was that the replicas would be the remaining risk, and that the order would hold as it had before.

## Second fleet: pull, and windows by queue delay

Commit `561ad3e2`, with link-time optimization, on new machines of the same shape. Banks wait for results. The last run adds 38 apply-only replicas to each other region, for 171 machines, lasts 60 s, and stops one lane node for 3 s.

| Replicas | Acknowledgement p50; p99 | Result p99 | Apply-only replicas within 1 s | Median one's lag p50; p99 | Full replicas within 1 s | Full replicas apply, million/s | Cores of a lane process |
|--:|---|--:|--:|---|--:|---|--:|
| 44 † | 95; 226 | 337 | 38 of 38 | 82; 193 | 2 of 6 | 1.30 to 1.39 | 0.62 |
| 44 † | 91; 184 | 359 | 38 of 38 | 81; 173 | 3 of 6 | From 1.22 | 0.63 |
| 44 † | 103; 213 | 388 | 38 of 38 | 90; 201 | 3 of 6 | From 1.10 | 0.63 |
| 120 † | 90; 188 | 233 | 113 of 114 | 74; 187 | 0 of 6 | 0.65 to 1.40 of 1.45 | 0.61 |

- No backlog formed in four runs. The machines, the compiler's settings, the feeds and the admission control all differ from the first fleet, so the gain of each is not known.
- The lane thread took 10.1 to 10.7 s and the gateway thread 7.0 to 7.4, as on `b23e195`. The 40% were therefore probably the missing optimization.
- Of the 114, 106 had a lag p99 of at most 250 ms. The one that reached 1,011 ms had 2.2 of its 4 cores withheld.
- Around the pause, acknowledgements stopped for at most 160 ms, and the two worst seconds had a p99 of 268 and 220 ms. Seconds without a fault reached 336. That run had 48 leader changes, and the others 30 to 36.
- **Full replicas are slower in the larger fleet**, by up to 18.7 s of lag, also on machines without steal time. The cause was not
  isolated, and plain TCP was not measured on these machines.
- Results at 44 replicas are slower than at 120, probably because two regions then take them from east.

Not run: 12 minutes, kills, a returning replica, subscribers, the archive, and 3 million with this build.

# Where the time goes at full size

## Question

At 1.5 million tx/s with 120 replicas, when have half, 90% and all machines finished each phase of a round, what do the machines do meanwhile, and why are the last ones last? Do machines of
8 cores lose less to their hosts than those of 4? One machine has neither the cores nor the separate links for this.

Later questions: what do the changes that the first table suggested gain on the same machines? Does the final code hold for 12 minutes with faults, and through the loss of a region?

## Method

The fleet of [the full-size run](full-size-run.md): 180 virtual machines of 4 cores, taken as they came. `benchmarks/time_table.py` computes the tables from the stage histograms, the kernel's accounting of
each machine and thread, and the replicas' traces. Traffic passes through a tunnel on each machine, whose CPU time is "outside the process".

## The limit

| Resource | The least that the job needs | Counted as |
|---|---|---|
| Time | **50 ms** in west, 30 in east and central | A majority needs one member in another region, so one round trip to the nearest. With rounds of 8 ms and a sync of 1.6, it is 56 for the median posting and 60 for the last. |
| A lane machine's link | 65 MB/s sent | 1.5 million × 260 bytes ÷ 36 lanes is 10.8 MB/s, which is forwarded once and appended twice. A member also sends its three lanes to its region once. |
| Its disk | 32.5 MB/s | Three lanes |
| Its CPU | 0.08 cores | 1.9 µs per transaction for all nodes, from the cost of copies, hashes and encryption |

## Before the changes

Fleet A, commit `7601c1c2`, one run of 40 s after a ramp, with a late generator (p99 34 ms). No violation. Times are p50; p99 in ms, in west unless stated.

| Phase | From | The average machine | Half of the machines | 90% | The last |
|---|---|---|---|---|---|
| A gateway forwards a posting | Its arrival | 3.5; 301 | | | |
| A leader has admitted it, and the gateway knows | The forward | 15; 173 | | | |
| Lanes have committed a round | The round's end | 39; 99 | Not recorded | Not recorded | 71; 417 |
| A gateway has the summary | The round's end | 76; 441 | | | |
| **The bank has its position** | The due time | **137; 6,054** | | | |
| The bank has its result | The due time | p99 6,079 | | | |
| Replicas have applied it, all regions | The due time | First: 107; 3,968 | 142; 4,006 | 197; 4,061 | 13,751; 27,487 |

| Cores of 4: median machine; 90%; highest | Lane and gateway | Aggregator | Replica | Load |
|---|---|---|---|---|
| Computing | 0.40; 0.45; 0.50 | 0.12; 0.14; 0.14 | 0.41; 0.49; 0.66 | 0.32; 0.40; 0.41 |
| Sending, receiving and writing: the process in the kernel | 0.31; 0.35; 0.39 | 0.10; 0.11; 0.11 | 0.10; 0.14; 0.22 | 0.18; 0.21; 0.24 |
| Sending and receiving: outside the process | 1.35; 1.48; 1.61 | 1.03; 1.09; 1.09 | 0.61; 0.98; 1.29 | 0.67; 0.76; 0.76 |
| Withheld by the host | 0.39; 1.30; 2.35 | 0.53; 0.93; 0.93 | 0.23; 1.16; 2.38 | 0.51; 1.41; 2.32 |
| Idle | 1.51; 1.69; 1.89 | 2.30; 2.59; 2.59 | 2.39; 2.97; 3.13 | 2.03; 3.13; 3.49 |
| Threads that wait for a core | 0.60; 0.85; 0.90 | 0.08; 0.11; 0.11 | 0.07; 0.20; 0.46 | 0.10; 0.18; 0.35 |
| Share of the time with a busy disk | 0.14; 0.28; 0.41 | 0 | 0.01; 0.02; 0.07 | 0 |
| MB/s sent | 88; 131; 154 | 7; 8; 8 | 21; 39; 54 | 22; 29; 47 |
| 1,000 packets/s sent | 13.8; 16.9; 19.0 | 9.8; 10.3; 10.3 | 2.8; 3.4; 6.0 | 9.3; 9.8; 9.8 |

Why the last ones were last:

- **Postings: waiting for the window.** Two stalls of under a second, at 5 and 12 s, left the largest banks a backlog that took 15 s to drain. Seconds without it had a p99 of 160 to 560 ms.
- **Lanes: slower machines.** Three of 36 lost over 1.7 cores to their hosts throughout. They gave up their lanes and clients, and still received their 31 to 41 MB/s as followers late: transits had a p99 of 300 to 920 ms,
  against 16 to 140 on machines that lost under 0.5 cores.
- **Replicas: one slower machine, then more work.** A shard's replica with 2.4 cores withheld was last for 89% of the postings, and the full ones for the rest.

Sending takes four times the CPU time of computing, and 60% of a lane machine's bytes are feeds: one whole copy for its region's shard, and one for the full replica.

## Machines of 8 cores: a wrong guess

I expected larger machines to get more of their hosts, and 18 of them to make a shorter tail than 36. The same replicas with 18 lane nodes of 8 cores acknowledged **0.98 million** a second, with a median round's age of 170 ms.

- Hosts withheld the same share: 3.1 to 4.6 cores from four of the 18.
- The others sent up to 208 MB/s, with 1.6 to 1.9 cores outside the process and over 4 idle. That looks like the limit of one tunnel, which all of a machine's connections share. It was not tested by itself.

So bytes and packets per machine matter, and cores do not.

## After the changes

The table suggested [windows from measured queues](measured-queues.md), [one whole copy per member](replica-round-cost.md), [fewer packets](packets-per-round.md), [lanes on the steadiest members](starved-machines.md) and
[one spare rate for backlogs](egress-budget.md). They were measured only together. Each run has 40 s at 1.5 million tx/s, a late generator and no violation.

The two columns are different fleets. Fleet B, with `7750dac9`, had the least starved hosts. Fleet D has the final code, `d08a3282`, which adds changes to the sources of results and feeds. Times are p50; p99 in ms, in west unless stated.

| Phase | Limit | Fleet B | Fleet D |
|---|--:|---|---|
| A gateway forwards a posting, from its arrival | 0 | 2.9; 8 | 2.9; 13 |
| The forward and its admission result | 2 | 6.8; 91 | 13; 187 |
| **Half** of the lanes have committed a round, from its end | 42 | 42; 50 | 41; 55 |
| **90%** have | 42 | 51; 68 | 57; 228 |
| **The last** has | 42 | 60; 127 | 94; 749 |
| A gateway has the summary | 42 | 63; 133 | 99; 772 |
| Its wait for the results | 1 | 9; 95 | 8; 48 |
| **The bank has its position**, from the due time | **50** | **97; 194** (east 80; 211) | **155; 674** (east 149; 1,035) |
| The bank has its result: worst p99 | 51 | 260 | 1,047 |
| **Half** of the 120 replicas have applied it, all regions | About 50 | 94; 223 | 156; 678 |
| **90%** have | | 121; 299 | 221; 736 |
| **The last** has | | 7,289; 12,047 | 8,959; 13,182 |

West closes its rounds 8 ms early, so 42 ms from a round's end are its round trip of 50. A root defers marks until the next round is nearly due, which can add up to a round to the first two ages.

| A lane machine's 4 cores: median; 90%; highest | Fleet B | Fleet D |
|---|---|---|
| Computing | 0.36; 0.43; 0.56 | 0.40; 0.45; 0.49 |
| Sending, receiving and writing: in the process | 0.30; 0.34; 0.35 | 0.31; 0.34; 0.35 |
| Sending and receiving: outside it | 1.33; 1.42; 1.56 | 1.19; 1.38; 1.49 |
| Withheld by the host | 0.24; 1.13; 2.11 | 0.64; 2.01; 2.35 |
| Idle: waiting for the next round, a peer or a sync | 1.65; 1.97; 2.27 | 1.47; 1.82; 1.89 |
| Threads that wait for a core | 0.53; 0.68; 0.83 | 0.60; 0.78; 0.82 |
| Share of the time with a busy disk | 0.13; 0.21; 0.34 | 0.16; 0.29; 0.32 |
| MB/s sent; the limit is 65 | 68; 94; 110 | 84; 106; 151 |
| 1,000 packets/s sent | 12.8; 15.2; 19.7 | 13.1; 15.4; 19.2 |

Of the median posting's 97 ms on fleet B, 50 are distance, about 10 are the waits for a cutoff and a round's end, about 2 are syncs, and 18 are the wait from half of the lanes to the last. The rest is mostly the five transits inside the regions.

Why the last ones were last:

- **Lanes on fleet B: more work.** The three nodes that caused 39% of the wait for the last lane were healthy, and each had inherited a starved machine's lane.
- **Lanes on fleet D: slower machines.** Two groups of three nodes caused at least 59%. In one, two members had 1.8 and 2.0 cores withheld. In the other, one had 2.4, so every commit needed both others, which had 0.7 and 0.8.
- **Replicas: more work, or a slower machine.** The three full ones were last for 97% of the postings on fleet B; the stream of 390 MB/s is above what their machines receive. On fleet D a replica with 2.1 cores withheld was last for 67%.

## All runs on the same machines

Worst region's p99 of acknowledgements, in ms. 0.3.0 had 6 replicas instead of 120, and its banks did not wait for results, because its replicas cannot follow.

| Fleet | Run | New code | Compared with |
|---|---|---|---|
| B | 40 s | 211 (`7750dac9`) | 361 (`7601c1c2`) |
| B | 900 subscribers, 40 s | Their lag: p99 655, at most 1,181. No violation. | |
| C | 40 s | **Not held:** 1.25 million a second, with [two starved members in one lane](bug-two-starved-members.md) | 0.3.0: only 1 of 18 parts reported within 35 s |
| C | Subscribers and statements, 60 s | **Not held:** 1.07 million | |
| C | West killed for 60 s | **No acknowledgement for 13 s**; [the cause](bug-lagging-voter-delays-failover.md#on-separate-machines) | |
| D | 40 s, two alternating pairs | 1,035 and 969, at a p50 of 155 and 154 | 0.3.0: 3,070 and 2,193, at a p50 of 126 and 128 |
| D | Subscribers and statements, 60 s | Their lag: p99 1,229, at most 3,170. The largest bank's part started too late, so the load was 1.33 million, and the sums could not be checked. | |
| D | West killed for 60 s | The second of the kill acknowledged 1.28 million, with a p99 of 1,933. One second of the outage had no acknowledgement. Later gaps reached 4.6 s, 27 to 35 s after the return, and the p99 of the run was 48 s. All were answered, with no violation. | |
| D | **12 minutes with faults** | **Not held:** 1.36 million a second; below | `55554e54` held it on [other machines](full-size-run.md) |

Fleet C was given back 100 s into its own run of 12 minutes, when 10 of 36 lane machines had lost 1.7 to 2.8 cores. A third pair on fleet D was stopped for the comparison below. 3 million a second was not repeated.

## The 12 minutes

The faults and settings are those of [the earlier run](full-size-run.md#method). The first 95 s held the rate, most of them with a p99 of 140 to 300 ms. From then on the largest banks had a backlog, the median posting took 0.7 to 1.6 s, and 6.0 million
postings were unanswered when the run was ended. There were 670 leader changes, 329 of them re-elections, and gaps of up to 3.6 s.

- **Starved machines explain only a part.** In 28 of 144 samples of 5 s, two members of one group had over 1.7 cores withheld, and the rate averaged 1.16 million. The others averaged 1.42 million despite the backlog, and 42 of them were under 1.3.
  One group with an average of 0.9, 0.1 and 0.4 cores withheld had 130 elections. The hosts' averages were no worse than in the earlier run, so **a regression is possible**; the test below did not find one.
- The load machines sent 30 MB/s instead of 22, which fits [resends after a leader's `busy`](bugs/leader-refusals-shrink-no-window.md).
- The check failed, on coverage and on the sums of 38 of 16,447 blocks. In each of those 38, the banks had fewer complete answers than a replica had positions: 4,825 fewer within the run, which fits calls that ended as `unknown` or without a result, and the rest at its end.
  The other blocks agree. The sums cannot show that the answers within the 38 were right.
- The traces of two full replicas filled, or nearly filled, their disks.

## A stall of 4 s: no regression found

I suspected that the leaders' new append window sustains an overload. On fleet D, three nodes that hold a lane were paused from 15 to 19 s of a run of 65 s, which leaves a backlog of 6 million. The runs are in their order.

| Build | Millions behind the offered load at 35 s; at 65 s | Worst p99, s | Elections |
|---|---|--:|--:|
| Final | 0.1; 0.1 | 10.2 | 36 |
| `7601c1c2` | 0.3; 0.1 | No report | 23 |
| Final, with the append window never full | 4.7; 0.6 | 17.3 | 67 |
| `7601c1c2` | 0.1; 0.1 | No report | 32 |
| Final, with the append window never full | 1.1; 0.1 | 6.8 | 46 |
| Final | 0.4; 0.5 | 11.2 | 54 |

The backlogs are from the lanes' counters, where 0.1 is what is in flight. The earlier build's parts were ended before they reported. All builds drain, and the final one is no better without the window, so that guess is not supported.
The final code has more elections, partly because it transfers lanes on purpose. Two short runs each cannot exclude a difference that needs minutes, trimming or snapshots. That takes long runs of both builds on one fleet.

## What stands in the way

The median is within twice the limit on fleet B. The p99 is 4 times the limit there, and 20 times on fleet D.

1. **The last tenth of the lanes.** Half of them are at the limit even on fleet D. A round waits for all, and a lane needs two members that can receive its 33 MB/s. A machine that loses 2.4 cores receives 9 to 25.
   Leadership can leave such a machine; membership does not. The next design should move or add members automatically.
2. **Sending, not computing.** It takes four times the CPU time, in about 100 packets per round and machine. [The remaining ones](packets-per-round.md) need shared connections or longer rounds.
3. **Overload of one lane feeds itself,** because its refusals are resent at once.

# The layout of a fleet, and its latency

## Question

East's median acknowledgement takes 42 ms on one machine and 67 to 94 ms on 33 lane machines. Loopback has neither the machines' packet cost nor their pauses. Which stage adds the time, and does it
fall with fewer lane nodes, fewer lanes, dedicated gateways, another round length or fewer full replicas?

## Layouts

Commit `9aa249ba`. 63 virtual machines of 4 cores at round trips of 30, 50 and 80 ms: 33 for lanes and gateways, 6 aggregators, 12 load machines, and per region 2 full and 2 apply-only replicas. 900 banks wait for
results. One run each of 25 s (15 s at the low rate) after a ramp, all with a late generator. Hosts withheld a median of 0.1 to 0.6 cores from a lane machine, and 2.1 to 2.6 from the worst one of each large run.
Latencies are milliseconds; a p99 is that of the worst region.

| Lane nodes; lanes | tx/s | Acknowledgement p50, east; west | p99 | Result p99 | Busy cores of a lane machine; its role threads | Sent by it: MB/s; packets/s |
|---|--:|---|--:|--:|---|---|
| 3; 6 | 50,000 | 54; 68 | 103 | 118 | 1.54; 0.47 | 37; 10,000 |
| 33; 66 | 50,000 | 79; 92 | 159 | 177 | 1.35; 0.33 | 6; 8,300 |
| 33; 66 | 1.5 million | 861; 377 | 15,581 | 15,598 | 1.69; 0.48 | 86; 9,700 |
| 33; 33 | 1.5 million | 122; 123 | 250 | 316 | 1.90; 0.52 | 101; 10,900 |
| 33; 66, one full replica per region | 1.5 million | 135; 124 | 3,686 | 3,729 | 1.80; 0.53 | 73; 10,200 |
| 33; 66, rounds of 16 ms | 1.5 million | 109; 114 | 334 | 397 | 1.52; 0.41 | 94; 7,700 |
| 18; 36 | 1.5 million | No report 14 s after the load | | | 2.02; 0.59 | 133; 9,600 |
| 12 and 21 dedicated gateways; 24 | 1.5 million | No report 14 s after the load | | | 1.24; 0.30 | 104; 5,900 |

- **Even three lane nodes at 3% of the peak miss a p99 of 100 ms on these machines.** Going to 33 nodes at the same rate adds 25 ms to the median and 56 to the p99.
- **Packets cost more than bytes.** At 50,000 tx/s a lane machine already spends a core outside its role threads: about 120 µs per packet sent, with the one received. Thirty times the bytes add 0.4 cores.
- **Fewer, fuller nodes were the wrong guess here.** One of them on a starved host limits the cluster. Their gateways' mean ordering latency was 264 and 295 ms, against 98 to 233.
- The third row is the layout and the product code that had a p99 of 184 to 226 ms on [another fleet](apply-only-fleet.md). Here seven lane machines lost about half of their CPU at once, the rate fell to 1.1 million for 12 s,
  and the last backlog drained 7 s after the load. The hosts thus matter more than any of these layouts, and single runs cannot rank the three that held.

## Stages

Question: which stages hold the 12 ms that three separate machines add, and the further 25 ms of 33 machines? Do five members, or a failure timeout of 100 ms, hide starved machines?

Commit `f839cad2`, on 60 new machines of the same kind: 33 lanes, and per region 1 full and 2 apply-only replicas. One run each, with a late generator. The figures are east's means in milliseconds;
[the stages](../docs/monitoring.md#stages) are defined in the manual. The least possible age of a round in east is 32.

| Lane nodes; members | tx/s | Gateway's wait | A lane's commit age | The slowest lane's | Ordering | Results' wait | Acknowledgement p50, east; west | Worst p99 | Result p99 |
|---|--:|--:|--:|--:|--:|--:|---|--:|--:|
| 3; 3 | 50,000 | 2.2 | 33.5 | 39.8 | 44.5 | 5.4 | 54; 75 | 108 | 120 |
| 33; 3 | 50,000 | 0.9 | 33.1 | 48.3 | 53.1 | 7.3 | 57; 79 | 144 | 179 |
| 33; 3 | 1.5 million | 4.8 | 34.5 | 64.3 | 83.0 | 14.2 | 85; 101 | 698 | 715 |
| 33; 3, failure timeout of 100 ms | 1.5 million | 4.5 | 34.1 | 73.6 | 88.4 | 14.6 | 90; 106 | 299 | 381 |
| 33; 5 | 1.5 million | 3.3 | 32.8 | 54.9 | 67.0 | 18.7 | 71; 96 | 217 | 364 |

- **The average lane is as fast at peak as at 3% of it. The slowest lane of each round is the latency:** it adds 6 ms with 3 nodes, 15 with 33, and 30 at peak. Syncs take 2 ms, and a step of a role 0.1.
- Three machines add their 12 ms in small parts: 8 in the round's age (each hop's transit exceeds half of the shortest round trip by 2.5 ms, and a sync takes 1.7), and the rest in the hops of the forward and the client.
- A longer failure timeout removes elections (4 leader changes instead of 16), and lets starved leaders hold each round for longer.
- Five members hide one slow follower, and give a starved leader a successor in its own region. They cost 0.1 cores and 24 MB/s per lane machine.

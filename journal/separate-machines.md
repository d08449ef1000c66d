# Peak load on separate machines

## Problem

The goals were 1.5 million tx/s with a p99 of 85 ms, a delivery gap of 150 ms for a paused leader, and 3 million tx/s
held for 60 s. **All three were missed**; `journal/runs/one-and-57-machines.md` has the final runs. The rate of 1.5 million is
acknowledged. An earlier fleet of nine 2-core lane nodes had saturated at 52,000 tx/s.

Every comparison below is one run per side, of 6 to 20 s, on shared hosts. Different fleets differ by more than the
smaller effects.

## What a machine carries

Measured with a small socket program, without TLS.

| | 2 cores | 4 cores | 8 cores |
|---|---|---|---|
| Round trip in a region, idle, p50 | 2.3 ms | 3.2 ms | 3.7 ms |
| 12,500 small requests and replies per second between two machines, p99 | 7.5 ms | 5.9 ms | 7.0 ms |
| 37,500 of them, p99 | 84 ms | 15 ms | 127 ms |
| One connection; eight between the same two machines | 90; 195 MB/s | 68; 152 MB/s | 81; 157 MB/s |
| Receiving from 12 machines | 465 MB/s | 485 to 510 MB/s | 365 to 470 MB/s |
| Direct write and sync of 512 KiB, p50 | 0.7 ms | 0.9 ms | 0.9 ms |

More cores buy no bandwidth. In four fleets, 72 machines of 4 cores received 255 to 477 MB/s. A 4-core machine sent
420 to 550 MB/s to several peers. One connection at 80 ms carried 20 to 41 MB/s. The disks are no limit.

A transaction takes 270 bytes on the wire, so the stream is 405 MB/s at 1.5 million per second, and each byte travels
ten times: to the gateway, to the leader, to two followers and to six replicas. With 33 lane nodes each sends 110 MB/s.
No number of machines helps a replica, which receives every byte: its limit is 0.95 to 1.8 million per second.

## Where the time goes

At 1.5 million per second a lane node is 2.4 of 4 cores busy, and Lanecast's threads are 0.8 of that. The rest is the
network stack and the tunnels, and it was already 1.4 cores at a third of the rate. A replica's thread is 0.7 busy, and
its profile is flat: copying 21%, decryption 9%, the ledger 9%, hashing 10%. So its link is the limit, not the thread.

An acknowledgement takes four hops within regions and waits for the slowest of 64 lanes.

| Load | West p50, ms | p99, ms |
|---|---|---|
| 210,000 per second from a sixth of the generators, steady state | 71 | 78, all regions |
| 100,000 per second from 900 banks | 73 | 113; the extra 40 ms was the same in all regions and is unexplained |
| 750,000 | 84 to 86 | About 120 in seconds without a fault |
| 1,500,000 | 102 to 107 | 130 to 190 in most seconds, with single seconds of 300 to 565 |

One machine whose host withholds CPU slows everything. With 1.8 cores of steal time on one lane node, p50 exceeded
300 ms at 1.5 million. Two to six of 22 machines per region had high steal time at any moment, and not the same
ones a minute later, so choosing machines helped less than expected.

## Changes

| Change | Before | After | Verdict |
|---|---|---|---|
| Reno instead of the system's BBR (`a66cabd`); 500,000 per second | 58 leader changes; p99 above 300 ms in 2 of 11 later seconds | None; 98 to 111 ms in each later second | Kept. The likely cause is BBR's periodic limit of 4 packets in flight. Reno was not tested on a lossy wide-area link. |
| A fixed 4 MiB receive buffer (same commit); 12.5 MB/s into a new connection at 80 ms | Slowest message 636 ms | 267 ms | Kept. `SO_RCVLOWAT` gave 292 ms and needs no sysctl, but needs unsafe code. |
| A lag that three sources share extends their timeouts (`5471186`); 1.5 million | Slowest replica 0.65 and 0.86 million per second; gaps up to 2.3 s | 0.82 to 1.22 million; gaps up to 1.0 s | Kept. Not measured apart from the choice of machines and the new takeover. |
| A generator uses half of its machine's cores (`add072f`) | Lag p99 11 to 15 ms | 1 to 4 ms on most machines | Kept. It went in with a larger prefault. |
| `--spread-followers` (`1c64c8f`); 3 million | p50 0.6 to 0.9 s; 2.25 million per second | 0.20 to 0.26 s; 2.83 million | A switch. The second run also had a ramp and another fleet. At 1.5 million it was no better. |
| `wait_for_results = false` | Not run: the busiest bank would hold gigabytes of calls | | A switch |
| 24 lane nodes of 8 cores; 1 million | p50 74, 82, 97 ms with 33 of 4 cores and older code | 76, 69, 84 ms, and a worse p99 per second | No clear gain for 45% more cores |
| Rounds of 16 ms on that fleet; 1.5 million | | p50 113 ms, p99 285 ms | Worse |
| 4 MiB instead of 1 MiB in flight per lane, and no failover for a shared lag | Gaps up to 1.4 s at 1 million | 1.6 s | Dropped before it was committed. Silent sources still timed out. |
| 256 KiB in flight per lane from the replica's own region | Gaps 328 to 978 ms; 0.82 to 1.36 million | 93 to 770 ms; 0.54 to 1.27 million | Dropped before it was committed |
| Stopping the replicas, to see what their traffic costs | | | No result: a starved machine dominated the run |

## Checking 187 million transactions

Each generator read the whole order through one connection: 12 minutes for 50 GB at 70 MB/s, with the fleet idle.
`--sums` (`e5c5a0b`) moves only sums, and takes 1 to 3 s for 30 million transactions once the replicas have caught up.
Summing the replicas' traces, instead of a slice of the order per generator, also checks every replica and gives its
delivery gap and rate.

The check of the 60 s run is incomplete by a mistake: the script ended the processes 155 s after the load, and the
slowest replica needed about 153 s. Five of 12 generators had written their reports. The budget allowed no second run.

## What remains

- **The pause.** At 750,000 per second, acknowledgements stopped for 133 to 258 ms. The adaptive timeouts are the
  likely cause, since jitter on this network raises them, but they were not logged.
- **One connection per bank.** The busiest bank has 11% of the traffic: 92 MB/s at 3 million. It got about 160,000 per
  second during the load and 370,000 once the others had finished. A client that spreads its calls over several
  gateways would remove this limit. That was not built.
- **Elections while idle.** In the two minutes after the 60 s run had drained, with replicas still catching up, elections,
  mostly after false suspicions, rose from 4 to 21 per second, on all 33 lane nodes. The cause was not found.
- **Failover of a feed** moves 6.4 MB/s per lane to a connection whose congestion window is cold.
- Not tried: dedicated gateways, more than 33 lane nodes, one forward per round, and five members.

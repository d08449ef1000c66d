# The full-size run

## Question

120 replicas have followed 1.5 million tx/s for 60 s. Do they for 12 minutes, with trimming, through a leader's pause and kill, a forwarder's kill and a replica's absence of 10 minutes? Do tail shards carry
900 subscriptions, and an apply-only replica the statements? Do twice as many lane nodes hold 3 million? One machine has neither the cores nor the separate links for any of these.

## Method

Commit `55554e54`, driven by `benchmarks/fleet.py`. 180 virtual machines of 4 cores, taken as they came, at round trips of 30, 50 and 80 ms, with `tcp_slow_start_after_idle=0`: 36 lane nodes with gateways and one
lane each, 6 aggregators, 18 load machines, and 40 replicas per region. Of those, one is full, eight serve tail shards, and the others only apply. 900 banks wait for results, with 10 million accounts and random IDs and memos.
Traffic passes through tunnels that use the machines' cores. Hosts withheld a median of 0.4 to 0.7 cores from a lane machine, and 1.8 to 2.4 from the worst one. **Every reported run had a late generator** (p99 17 to 119 ms).

The long runs discard history after 90 s, with snapshots every 30 s and no statements, to fit 24 GB of disk. Their faults: a lane node's pause of 3 s at 120 s, kills of lane nodes at 240 and 300 s and of two forwarders
at 360 and 420 s, each for 20 s, and one replica's absence from 60 to 660 s.

A replica's lag in a report starts at a posting's due time, so one bank's backlog counts against every replica. "Near the fastest" instead counts the replicas that reached each of 3,000 sampled positions within 1 s of the first replica.

## Runs

One run each. Latencies are milliseconds in the worst region.

| Fleet | Members | Load | Acknowledged per second | Acknowledgement p50; p99 | Result p99 | Leader changes | Replicas |
|---|--:|---|--:|---|--:|--:|---|
| 1 | 3 | 1.5 million, 25 s | About all | No report | | 7 | 114 near the fastest |
| 1 | 5 | The same | About all | No report | | 27 | 114 near the fastest |
| 1 | 5 | 900 subscribers and statements, 40 s | Less than offered | 626; 32,424 in east | | 122 | 102 near the fastest; west's parts did not report |
| 1 | 5 | 12 minutes with faults | 1.40 million | 507; 295,698 | 295,698 | 1,149 | 86 near the fastest, three of the others killed |
| 1 | 3 | 1.5 million, 60 s | 1.50 million | 118; 248 | 359 | 10 | 105 of 117 apply-only within 1 s of the due time; median lag p99 331 |
| 2 | 3 | **12 minutes with faults** | **1.50 million** | 117; 1,175 | 1,207 | 138 | Of 114 apply-only ones without a fault, 105 have a lag p99 under 1 s; median 724 |
| 2 | 3 | 900 subscribers and statements, 40 s | Less than offered | 212; 15,991 in west | | 37 | 89 near the fastest; only west's parts reported |
| 2, with 72 lane nodes and 24 load machines | 3 | 3 million, 60 s | 1.6 million | 22,299; 94,765 | 94,765 | 140 | 91 near the fastest |

In the first two, a shard replica with 2.3 cores withheld was 19 and 27 s behind, and the parts still waited for it when the trials ended. Their leader changes are the lane nodes' counters after the ramp.

## The 12 minutes with three members

- All 1,083,718,884 postings were answered, and all 120 replicas ended with equal hashes. **The merge reports one violation, of coverage:** each full replica skipped to a snapshot, so IDs and payloads were compared only after
  its last one. Counts and rejections were compared from position 0, on each replica that never skipped. The runs with five members and at 3 million report the same.
- The median second's p99 was 212 ms, and 110 of 720 seconds exceeded 500. No replica was always within 1 s of the due time, because some acknowledgements took up to 3.8 s.
- The longest gap of any part after its first answer was 0.8 s, at 649 s, without an injected fault. The part of the largest bank got its first answer after 2.5 s, which hides any shorter gap of its own.
- The worst second's p99 in the 6 s from each fault: 1,023 (pause), 247 and 372 (lane kills), 1,187 and 214 (forwarder kills). Seconds without a fault were as bad, so none of these is attributed to its fault.
- The absent replica was within 1 s again about 5 s after its restart, by a snapshot. With five members it took 9.8 s.
- Trimming held: a lane node used at most 9.5 GB.
- The three full replicas were up to 10, 21 and 35 s behind, and applied 1.37, 0.55 and 0.91 million per second between snapshots. Three apply-only replicas had a lag p99 of 17 to 29 s.

## Wrong guesses

- **Five members.** They had the best p99 [with nine replicas](fleet-layouts.md#stages), and in the simulator, so the first long run used them. The two short runs already showed four times the elections. At full size they
  [churned](bug-full-size-churn.md), and the largest banks were [throttled](bug-largest-bank-is-throttled.md) for minutes. The two long runs were on different machines, so the member count is the likely cause, not a proven one.
- **That the largest bank was limited by its one connection.** It got about 100,000 per second during the load, and 470,000 as soon as the others had ended.
- **That twice the lane nodes carry twice the rate.** With 72, each sent half the bytes and a quarter more packets (14,500 per second), on the same 1.9 busy cores. The average lane committed a round after 37 ms, and
  the slowest after 296. More nodes add starved ones, and every round waits for all. Which part of the missing rate the gateways' windows withheld was not recorded.
- **That subscribers are independent of the order.** Both runs with them had backlogs before the order. They share the load machines with the banks, and add 0.8 GB/s to the hosts' traffic; the cause was not isolated. Subscriptions
  lagged by over 30 s, and neither run ended in time to check their rows.

## Not run

The archive at this size, plain TCP beside the full replicas, a region's loss, and `b23e195` on the same machines.

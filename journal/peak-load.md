# Reaching 1 million transactions per second

## Baseline

`5af27d94807153afcbd646203a84144ac62dbccc`, the baseline, is the first commit on which `bench`
completes `peak.toml`. Its first run, at `--rate-scale 0.667` on a 32-core virtual machine that was
also compiling (load average 19 to 34):

| Acknowledged | p50, worst region | p99, worst region | Cores | Violations |
|---|---|---|---|---|
| 832,731 per second | 720 ms | 12.6 s | 13.6 | 0 |

The generator missed its schedule, so those latencies are not valid measurements. Six later runs on a machine
that did nothing else gave 791,561 to 960,189 per second and a p99 of 4.7 to 11.2 s, with 21.5 to 24.6 cores.

At 20,000 tx/s the same commit had a p99 of 65 ms, so the protocol was not the problem.

## What was wrong

The runs below are `peak.toml` at 1 million tx/s, shortened to 8 or 10 s, one run each unless more are
listed. The machines were shared, and their noise is as large as the smaller effects.

**Page faults.** `perf` showed 7% of all samples in zeroing pages. A small program then measured the
first write to new memory: 3.0 s per GiB in huge pages, at worst 7.8 ms for one, against 0.6 s per GiB
in small pages. A lane thread that fills its cache at 90 MB/s thus stalls for milliseconds at a time,
the backlog needs more memory, and that stalls it again. The allocator made this permanent by returning
freed memory after a second.

| Change | Worst-region p99 |
|---|---|
| Allocator returns freed memory | 7,307 ms |
| It keeps it | 175 ms, and 138 ms in a later run |
| It keeps it, without huge pages | 174 ms: no gain, not adopted |
| It keeps it; p99 of the first second only | 532 and 658 ms |
| Also writing 192 MiB at start; first second only | 159 ms |

The log cache also went from 256 to 64 MiB, which was not measured by itself.

**One read per connection and pass.** The busiest bank sends 34 MB/s on one connection. `ss` showed it
limited by the receive window 75% of the time, and replicas with 9 MB unread: a pass read at most
256 KiB per connection, and a gateway's pass over 200 sockets takes milliseconds. With 2 MiB, p99 in
the last eight seconds went from 1.5–3.5 s to 0.17–0.44 s, together with the next change.

**Wrong guess: BBR.** The machine's default congestion control paces even loopback. Reno on loopback
gave 175 ms against 181 ms, which is within the noise. It stays because pacing a round's burst cannot
help there.

**Wrong guess: the disk.** Its average write took 0.3 ms and its average flush 0.2 ms during the bad runs.

**Wake-ups.** These went in together and were not measured apart: a leader's own entries share the next
sync of a follower's; replies to leaders and verdicts wait for the end of the round; feeds are sent once
per sync; two aggregators per region instead of three; and the client's `linger` of 4 ms replaces the
generator's own flush interval. Lane nodes used 10.6 to 11.0 cores afterwards and 9.3 to 11.3 before, so
no gain in CPU is claimed. The generator's p99 lag went from 3.9–4.8 ms to 1.9–2.5 ms.

## Two more causes

With all of the above, 8 s runs had a p99 near 110 ms, but full runs had 178 to 183 ms. Timers inside the
nodes showed that rounds completed 54 ms after they closed (p99 57), and syncs took 1.2 ms (p99 2.5). One
flush of a gateway's answers took 5 to 9 ms, and some gateways had no clients at all.

**All banks of a region used one gateway.** Clients rotated the gateway list by their ID, and the IDs of
one region are congruent modulo 3. Several rounds of experiments went into CPU and scheduler guesses before this
was measured directly. Spreading them gave a p99 of 138 and 130 ms, but the generator's lag rose to 11 ms.

**A wake-up per client frame.** Load and gateway threads now waited 7 cores' worth for a CPU, with 7 to 8
idle. Sleeping between passes, instead of waiting in `epoll`, removed that. One 8 s run each:

| Change, cumulative | Worst-region p99, ms | Cores |
|---|---|---|
| Gateways make one pass per millisecond | 80 | 22.5 |
| Load threads do the same | 74 | 22.4 |
| `linger` of 9 ms instead of 4 (chosen, for the CPU headroom) | 77 | 18.4 |
| Also rounds of 10 ms | 81 | 16.8 |
| Instead of the sleeps: rounds of 10 ms and a `linger` of 9 ms | 79 | 18.7 |

On another machine, the disk's write rate sometimes halves after about 15 s of this load, for the baseline
too, and p99 then reaches seconds. That was not investigated further.

## CPU, and what else was tried

These figures are from before the two changes above.

Latency follows the time that threads wait for a CPU. With 0.1 cores of waiting per thread type, p99
was about 100 ms; with 1 to 3 cores, when the host or a build took CPU, 140 to 230 ms. An acknowledgement
waits for the slowest of nine nodes on each of about eight thread hops, and all of them wake at the
end of the round.

About 19 cores are used: clients 5.7, lane threads 3.4, gateways 3.0, replicas 2.8, the link emulator
1.3, aggregators 1.0, log writers 0.9, ID index 1.3. At a tenth of the load it was still 13.5, so most of
it is per message, not per transaction. `sendto` on the 900 client connections alone is 2.8 cores.

| Tried | Cores | Worst-region p99, ms | Verdict |
|---|---|---|---|
| 5 ms rounds, 4 ms linger | 19.0, 19.6, 19.3 | 112, 119, 109 | The default at the time |
| 8 ms rounds, 7 ms linger, alternating with the above | 15.6, 16.3, 17.6 | 189, 107, 112 | Less CPU, no clear gain in p99, slower when idle |
| 10 ms rounds, 9 ms linger | 15.3, 18.1 | 96, 108 | The same trade; `round_ms` and `linger` are settings |
| Waiting 0.5 ms before each sync | 21.6 against 22.0 | 132 against 142 and 133 | Within the noise |
| Forwarding every 2.5 ms instead of 1 | 22.1 against 22.0 | 135 | No gain |
| 300 µs scheduler slices for the consensus threads | 20.1 against 19.9 | 156 against 151 | No gain |
| Confining everything to 20 CPUs | 17.5 | 1,214 | Worse |

Not tried yet: fewer answer frames for quiet banks, clients that flush just before the round ends,
sharing one thread between roles, and a byte budget for catch-up that all lanes of a node share.

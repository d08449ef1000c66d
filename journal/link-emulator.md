# The link emulator

## Problem

A local cluster needs round trips of 30 to 80 ms between regions, slow nodes and isolation, without
root and without test-only code in the nodes. The emulator's error adds to every latency figure, and
its CPU time competes with the cluster's. The goal was an error below 1 ms for about one core, at
600 to 1,000 MB/s and 60,000 small messages per second.

## Design

- An HTTP CONNECT proxy in its own process. Kernel queueing disciplines need root, and a delay inside
  a node would stop when the node is paused.
- Up to three relay threads (one per four cores) on `mio`. Tokio's timer rounds up to 1 ms, so it
  times only the handshake, which takes one round trip like that of TCP.
- A relay thread starts a pass at most every 200 us and sleeps in between. It therefore needs no
  timerfd: `poll` waits for the whole milliseconds, and the passes cover the remainder.
- Bytes are timestamped after the read, so they can be late but never early.
- Bytes wait in pooled 64 KiB chunks. A direction stops reading at 64 MiB in flight, or at 4 MiB that
  are due but that the receiver has not accepted. The second limit stands for the TCP window; without
  it a paused node would cost 64 MiB per connection.
- Isolation stops reads and writes alike, so the sender's socket buffer fills as under packet loss.
- Closing with `SO_LINGER` 0 discards the kernel's unsent bytes, so a reset waits until
  `TCP_NOTSENT_LOWAT` reports that none remain. Without that wait, the test with a slow receiver fails.

## Measurements

All figures were taken on a busy 32-core AMD EPYC virtual machine (load average 9 to 15), as the range
of three runs of 4 s, with a one-way delay of 40 ms. The error is that of 200-byte messages from the
sender's write to the receiver's read. Cores are those of the relay threads.

```sh
cargo run --release -p lanecast-testbed --example measure_link_emulator -- 300 60000 40 600
```

Options, at 60,000 messages/s on 300 connections plus 600 MB/s on 40, run alternately:

| Pass interval | Threads | Error p50, us | Error p99, us | Cores |
|---|---|---|---|---|
| 0 (spinning) | 3 | 72 to 83 | 324 to 445 | 3.0 |
| **200 us** | **3** | **419 to 446** | **774 to 2,112** | **1.7 to 1.8** |
| 500 us | 3 | 780 to 835 | 1,437 to 3,292 | 1.6 to 1.7 |
| 200 us | 1 | 5,529 to 8,841 | 15,027 to 20,045 | 1.0 (saturated) |
| 200 us | 6 | 371 to 430 | 726 to 4,410 | 2.1 to 2.3 |
| 200 us, Reno for BBR on the emulator's sockets | 3 | 409 to 430 | 737 to 1,108 | 1.7 to 1.8 |

The chosen settings under other loads:

| Small messages | Bulk | Error p50, us | Error p99, us | Cores |
|---|---|---|---|---|
| 100/s on 10 connections | none | 441 to 508 | 685 to 739 | 0.03 |
| 60,000/s on 300 | none | 403 to 439 | 696 to 1,642 | 1.3 to 1.5 |
| 1,000/s on 10 | 1,000 MB/s on 40 | 395 to 458 | 659 to 1,730 | 0.8 to 1.0 |
| 100/s on 1 | 400 MB/s on 1 | 504 to 570 | 830 to 1,065 | 0.4 |
| 60,000/s on 3,000 | 1,000 MB/s on 40 | 474 to 490 | 12,877 to 18,705 | 2.0 to 2.1 |

No message arrived early in any run. The emulator adds about 0.45 ms per direction, and nothing
compensates for that.

## What missed

- The full load costs 1.7 cores, not one. Small messages dominate, not bytes. In a profile with one
  receiving thread per connection (2.0 cores for the small messages alone), 96% of the relay's time was
  in system calls, 46% in waking receivers and 15% in sending acknowledgements. With eight event loops
  as receivers the same load took 1.4 cores.
- A longer pass interval saves little. The messages of one pass go to different connections, so each
  still costs one read and one write.
- BBR's pacing was suspected of adding delay on loopback. Reno made no measurable difference.
- The p99 with 3,000 connections is far above 1 ms. The cause is not known.

## Differences from a real network

- Jitter is drawn per read and order is preserved, so a busy connection sees the upper end of the range.
- There is no congestion window, slow start or retransmission backoff. A healed link resumes at once.
- A change of a node's delay applies to bytes read after it.

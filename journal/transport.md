# Transport: the TLS stack and the I/O model

## Problem

At 1M tx/s, about 3 GB/s of batches and 300,000 small messages per second cross TLS connections, within a budget of
about 10 cores for the whole system. Each 0.1 ns per byte is therefore 0.3 cores, and each extra microsecond per
message is another 0.3.

All figures are from a 32-core AMD EPYC virtual machine (VAES, AVX-512) that was **busy** with other builds. They are
the CPU time of one thread that both sends and receives over loopback, so they exclude cross-thread wake-ups, and the
data stays in that core's cache. A cluster pays more.

## TLS stack

A throwaway program sent a message and received it into its own allocation, with AES-128-GCM, rustls 0.23.49 and
mimalloc. The variants ran alternately, five times each; the table has the median and the range.

| Variant | 100 B, µs | 20 kB, ns/B | 100 kB, ns/B |
|---|---|---|---|
| No TLS (the floor) | 8.7 (7.8-9.3) | 0.48 (0.44-0.54) | 0.23 (0.20-0.26) |
| tokio-rustls, ring | 10.1 (10.0-10.9) | 1.20 (1.17-1.53) | 0.76 (0.66-0.86) |
| tokio-rustls, aws-lc-rs | 10.1 (9.3-10.7) | 1.11 (0.89-1.23) | 0.63 (0.48-0.67) |
| tokio-rustls, ring, 256 KiB read buffer | 10.3 (9.0-10.7) | 1.07 (0.86-1.24) | 0.71 (0.54-0.79) |
| tokio-rustls, aws-lc-rs, 256 KiB read buffer | 10.2 (8.9-10.7) | 0.94 (0.89-1.08) | 0.60 (0.54-0.63) |
| Buffered rustls fed from one large read, aws-lc-rs | 10.0 (8.7-10.5) | 0.88 (0.68-0.96) | 0.51 (0.40-0.60) |
| Unbuffered rustls, ring | 8.4 (8.1-9.8) | 0.76 (0.73-1.02) | 0.51 (0.49-0.69) |
| **Unbuffered rustls, aws-lc-rs** | 8.5 (8.1-9.5) | 0.63 (0.62-0.80) | 0.38 (0.38-0.53) |
| Direct AEAD calls, as a record layer of our own would make | 8.2 (7.9-9.4) | 0.56 (0.55-0.70) | 0.32 (0.32-0.44) |

Only the tokio-rustls rows include a runtime and its `epoll_wait`, so the fair comparison of the two rustls APIs is
the "buffered" row against the bold one.

- aws-lc-rs alone gains 0.13 ns/B over ring. It built with only a C compiler (no CMake), at the cost of a longer first
  build.
- The unbuffered API alone gains 0.13 to 0.25 ns/B, and lets all connections of a thread share their buffers.
- A large read buffer under tokio-rustls gained less than expected, 0.04 to 0.16 ns/B, and would cost 256 KiB per
  connection.
- Wrong guess: that the unbuffered API has no copies. In 0.23 it still allocates and copies each record in both
  directions. A record layer of our own on `KernelConnection` would gain another 0.06 ns/B, or 0.2 cores. That does not
  justify owning nonces, key updates and alerts.

One hazard of the unbuffered API, found by reading its source: `process_tls_records` must be called in order to
encrypt, and it keeps offsets into any partial handshake message that it has seen. Passing it an empty buffer there
would let a client's fragment leave those offsets out of range, so the session always passes its pending input. A
test sends such a fragment, and another crosses the key-update limit, which a real connection reaches only after
2^24 records.

## I/O model

The usual design, a task per connection that feeds a channel, was not built: it needs its own byte accounting and
fairness, and it puts a task switch between each read and the role. Instead:

- `Bus::receive` reads the ready sockets itself. With no input queue, TCP provides the backpressure. Each connection
  gets one read per call, and control, session and bulk connections have separate byte limits.
- `Bus::send` writes inline. A background task runs only for what the socket did not accept.
- Each frame is copied from the thread's read buffer into an allocation of its exact size. Slicing a shared buffer
  would save that copy, but caches retain batches for seconds and count only their length.

`cargo run --release -p lanecast-transport --example measure_bus`, three runs at a load average of 14; encoding and
decoding are included:

| Messages per `send` | Batch | µs per `send` and `receive` | Per message or byte |
|---|---|---|---|
| 1 | 250 B | 8.6, 9.9, 9.8 | |
| 20 | 250 B | 14.4, 15.6, 14.9 | 0.72 to 0.78 µs |
| 1 | 20 kB | 14.5, 16.7, 16.2 | 0.72 to 0.83 ns/B |
| 7 | 20 kB | 68.8, 80.6, 58.1 | 0.41 to 0.58 ns/B |
| 1 | 100 kB | 44.5, 55.2, 45.9 | 0.45 to 0.55 ns/B |

`strace -c` counts 50,000 `sendto`, 50,002 `recvfrom` and 50,003 `epoll_wait` for 50,000 sends, and no `EAGAIN`. A
lone small message costs about as much as it does without TLS, and each further one in the same write about 0.3 µs. The
remaining gain is thus in fewer writes per round, not in this crate.

## Other figures

Three runs each:

| Measurement | Result |
|---|---|
| Memory of an idle session, both ends together, without kernel buffers (3,000 sessions) | 12 KiB |
| 1,800 simultaneous dials from one thread to one node | 1.2 to 1.6 s, none failed |
| `lanecast init --bank-count 900`, with an `fsync` of every file and directory | 0.46 to 0.59 s |

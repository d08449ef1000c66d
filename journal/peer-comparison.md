# Measuring other systems through the link emulator

The comparison needs etcd, NATS JetStream and TigerBeetle behind the same delays as Lanecast, and the same arithmetic.
The figures below are single runs on a machine with a load average of 20 to 40 on 32 cores. They guided the driver's
design, and are not the comparison.

## Routing

The emulator is an HTTP CONNECT proxy, and none of the three can dial one.

| Option | Outcome |
|---|---|
| One forwarder per pair of source and destination | Used for clients. It cannot serve etcd's members, which must agree on one URL per member, and NATS gossips one route address per server. |
| Reading the source from each protocol's first bytes | Not built: three parsers. |
| One forwarder per destination, which finds the connecting process in `/proc` | Chosen. It costs one look-up per connection. With central as the leader, the p50 of east and west exceeds central's by 31 to 33 and 51 to 55 ms in all three systems, as the round trips predict. |

## Fairness

- **Wrong guess: the nearest member is as good as the leader.** On paper both paths cross the same links. With etcd, the
  p50 of east and west exceeded central's by 41 and 63 ms through the local follower, and by 32 and 55 ms directly. The
  clients now connect to the leader.
- **Warm-up.** etcd's p99 was 136 to 209 ms in the first 0.4 s and about 100 ms afterwards, which would decide the p99
  of a 4 s run. The peers now get 1 s of load first.
- **The baseline commit stalls at the start of the load with 900 banks:** no acknowledgement for 1.8 s, and a p99 above
  1 s until the fourth second, which hid the fault. The comparison uses 90 banks for all Lanecast versions.
- The batch settings follow from each system's limits (TigerBeetle's pipeline of 8 requests, one sync per NATS message).
  They were not searched for an optimum.

## Plots

`plotters` draws them, with only its SVG backend, so no font library is linked. Throughput has one chart per run,
because the systems' bursts differ too much to overlay. The timeline is measured by one thread: one set of up to 1,500
histograms per thread would take gigabytes.

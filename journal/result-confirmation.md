# A replica releases only what a peer has confirmed

## Problem

Replicas [compared samples](replica-divergence.md) four times a second, and a silent peer had no vote. That detects a divergence and prevents nothing.
A diverged replica gave wrong results, balances, statements and tails for about a second, and for ever if it heard no peer. It also
[archived them](bugs/isolated-writer-archives-wrong-results.md). [Its copies](bugs/ties-and-copies.md) confirmed it.

The earlier entry rejected prevention because it "would add the sample interval and a round trip to every result". Both guesses were wrong. The chain hash
exists after every batch, so it needs no sample. Peers apply the same round at the same time, so a pushed hash costs one message delay, and no round trip.

## Options

| Design | Covers |
|---|---|
| None: the earlier rule | Nothing |
| **Peers**: each replica subscribes to two peers' hashes, and holds its output until one of them is equal | Results, lookups, queries, tails, the archive |
| Gateways: a gateway takes a result once two replicas have sent it | Results and lookups. Queries and tails do not pass a gateway, so clients would have to read twice, at equal positions, and the archive would need the first design anyway |

Simulated with the bench of `scenarios/latency.rs`: 18 lanes on 9 nodes, round trips of 30, 50 and 80 ms, up to 1 ms of jitter per message, 2,000 tx/s, one seed.
The gateway design was a prototype of 15 lines that waited for the second replica's end and compared nothing, so its figures are a lower bound.
Latencies are in ms, for the banks of east, central and west.

| Replicas | Design | p50 of a result | p99 of a result | All messages per second | Of those, hashes and their requests |
|---|---|---|---|---|---|
| 3, one per region | None | 48.0, 46.5, 65.9 | 53.0, 51.4, 70.7 | 39,848 | 0 |
| | Peers | 56.8, 63.2, 74.8 | 65.1, 67.8, 85.2 | 40,737 | 868 |
| | Gateways | 56.7, 62.9, 74.4 | 61.0, 67.4, 79.3 | 39,848 | 0 |
| 6, two per region | None | 47.6, 46.3, 65.4 | 52.9, 51.7, 70.9 | 47,747 | 0 |
| | Peers | 48.7, 47.2, 66.3 | 53.2, 51.6, 70.8 | 49,473 | 1,737 |
| | Gateways | 48.7, 47.1, 66.4 | 53.0, 51.8, 70.9 | 47,747 | 0 |
| 120 | None | 48.6, 45.9, 65.4 | 53.0, 51.6, 70.8 | 351,927 | 0 |
| | Peers | 48.7, 47.2, 66.2 | 53.0, 51.8, 70.9 | 386,637 | 34,800 |
| | Gateways | 48.7, 47.0, 66.5 | 53.0, 51.7, 71.0 | 351,927 | 0 |

With a peer in the region, both designs cost 1 ms at the median and nothing at p99. Without one, both wait for the next region. The peers' design costs each
replica 290 small messages per second, whatever the number of replicas, which is 10% more messages at 120. It was chosen because it alone covers everything.

With one replica per region, its p99 is up to 6 ms above the prototype's. The guess was that a `Results` message of two rounds waits for the later one.
One message per round changed no figure, and was removed. The cause is not known.

## Decisions

- **Two hashes.** Results need only the chain hash. A balance can be wrong while all results are right, so an answer needs the digest too. The trait
  promised four digests a second, and the `key_value` example hashes its whole state. A digest per round is therefore opt-in, and other state machines' answers wait for the next sample.
- **Answers are computed first and held.** A state cannot be read at an earlier position, and waiting until the state is confirmed never ends under load. Holding only the first query
  would have limited a session to one answer per round.
- **Two replicas, one of them down, give no results.** The survivor cannot tell that from its own isolation. Halted peers exempt nobody either.
- **The sole replica.** The cluster file does not say which state machine a replica runs. Each peer states it, and `standing` keeps the answers, so a restart needs none of them.
- **A snapshot must not launder a state.** A lagging replica that copied its only peer's unconfirmed state would confirm that state at once. It now replays instead, unless the logs are trimmed.
  Conversely, a copy of a confirmed snapshot is independent from the start, and no longer waits 1 s for a second opinion.
- **A replaced state takes its output with it.** After a peer's snapshot, the released position jumps past results of the old state. Held results and answers, the chunks of tails and the writer's uploaded blocks are dropped.

## Deleted

`undisputed_position`, `is_unvouched` with its four rules, `PeerStanding`, and the donor as a seventh peer of comparisons: about 110 lines. The confirmation has about 600.
Comparisons remain, to find out which replica is wrong and halt it.

## Cost in availability

Results, queries, tails and the archive wait while no two replicas of the state machine reach each other: after five failures with the default six replicas, two with three, and one with two.
They also wait for a second replica that replays. The loss of one peer costs no time, since two are subscribed. When 18 of 19 peers stop at once, the last one is found within 1 s.

## A balance that the digest does not cover

The ledger's digest follows writes, so a bit that flips in a row leaves it equal to the peers', and a confirmed answer could still be wrong until the scan reached that block: 5 s at 10 million accounts.
A query now verifies the blocks that it reads. Holding the answer until the scan has passed would have cost those 5 s, and a checksum per row a cache miss in every transfer.
With 10 million accounts and scattered IDs, in one run of the dev profile on a busy machine, a query of 1 account took 24 µs instead of 3, one of 100 took 0.9 ms instead of 0.12, and one of 16,384 took 48 ms instead of 23.

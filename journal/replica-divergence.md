# Finding a replica that has diverged

## Problem

Replicas kept a hash chain and a state digest, but only an operator compared them. A replica with a
nondeterministic state machine or damaged memory gave wrong results and balances for ever.

The choices below were reasoned about and checked by tests; only the ledger's cost was measured.

## Comparison

**Samples between rounds, keyed by position.** Passes divide the order differently on each replica, so
a sample after a pass has no counterpart. Multiples of a transaction count never come in an idle order.

**One position per comparison.** Letting each peer answer with its latest sample at or below the
requested one needs no retries, but then the votes concern different positions: two bad peers that are
current outvote a correct replica whose correct peers are slightly behind. A comparison now uses the
latest position that most peers have reached, and waits for votes that could change its outcome.

**Six fixed peers in a ring.** Nearest peers would all be in one region, and share its faults and its
rolling upgrade. Rotating peers would open 119 connections per replica at 120 replicas.

**Two replicas only raise an alarm.** Halting both lets one bad replica end all reads, and halting
either is a guess. A halted replica has no vote, so that it cannot outvote one that is replaying.

**Detect, do not prevent.** Holding each result until a peer confirms it would add the sample interval
and a round trip to every result, and make one replica's pause delay the others.

## Different state machines

Gateways took results from any replica, so the `key_value` example beside ledgers gave banks a mix of
result codes. A vote does not fix that: it would halt the example, or the ledgers if they are fewer.
Listing each replica's state machine in the cluster file would make the example need an edit first. So
the state machine states its name and the file names one as primary. A cluster of only other state
machines, initialized without `--state-machine`, gives no results and logs why; it gives no wrong one.

## Bug: an altered balance was not noticed

The ledger's digest is updated by each write's difference. A balance altered in memory left it
unchanged until a result or an interest run depended on that balance, while queries returned it.

Recomputing the digest in one pass would stall apply. Recomputing it in steps needs a correction for
each write behind the scan, an unpredictable branch. Each block of 4,096 rows now has its own linear
checksum, which is recomputed in one step. A plain sum would miss two opposite changes, so rows have weights.

`ledger_bench`, 10 million accounts, alternating the versions, on a busy 32-core AMD EPYC virtual machine
(load average 35). The figures cover the updates, not the scan, which reads 256 KiB per round.

| | Before | After |
|---|---|---|
| Transfer, Zipf 1.0, ns | 92, 78, 86 | 92, 94, 110 |
| Transfer, uniform, ns | 99, 95, 92 | 105, 110, 119 |
| Interest run, ms | 47, 48, 41 | 58, 59, 45 |

About 15 ns per transfer is 2% of a core at 1.5 million tx/s.

## Bug: a stale default balance

The default position was the highest end that a gateway reported. If the acknowledging gateway was
silent or had restarted, the others could be behind it. Requiring all gateways does not cover the restart,
and fails whenever one is down. The only durable record of an acknowledgement is in the lanes, so the
client takes a bound from a majority of one lane. The price: a default read fails while the order is stalled.

## Bug: a tail stayed on a replica that was cut off

Its heartbeats looked like those of an idle order. A client sees only positions and cannot tell the
two apart; the replica can, because rounds advance while idle. It now ends a tail that passes none for 2 s.

## Not changed: the source timeout

`FailureDetector` measures the silence of a peer that sends steadily. A feed source may rightly be
silent, so the replica times unanswered requests, less the round trip. The two are not the same logic.

## A wrong first test

To make passes differ, the first scenarios added up to 20 ms of jitter to every message, and four failed.
The jitter reorders feed messages and each reordering restarts the feed, so the replicas were 296 to 549
of 600 rounds behind. TCP does not reorder; the scenarios now deliver rounds in bursts of different lengths.

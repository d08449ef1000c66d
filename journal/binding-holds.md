# Holds on which a payee can rely

## Problem

The manual promised that a payee can rely on a hold until its expiry time. Three things broke that under rule version 2: [a payer's partial post](bugs/payer-post-releases-hold.md), a void of the other half of an exchange, and
[a reused number](bugs/reused-hold-number.md). Version 2 is released, so all three changes are rule version 3.

## The reused number

A post names its hold by accounts and number. It cannot say which reservation it means, and the ledger cannot know when it was written.

| Option | Verdict, by reasoning |
|---|---|
| The post states the hold's amount and expiry time | Exact, but every released program's posts would have to be refused; as an option it protects nobody by default. |
| Numbers must rise per account | Lanes reorder concurrent reservations, and random numbers are in use. |
| Remember every number | 24 bytes per hold for ever: 2 TB a day at a million holds a second. |
| Remember for a period, and refuse reservations at a limit | One mass expiry would stop a bank's holds for that period. |
| Fold forgotten numbers into a range per account | It refuses unused numbers, such as invoice numbers out of order. |
| Remember only the newest ones | Built first, with 8 million lapsed and 1 million settled holds. A late post then found a later hold, and a payer could force that with 2,048 holds whose numbers it had searched for. |
| A Bloom filter of the forgotten ones | It cannot grow, so every snapshot would have its 256 MB from the second million on. Once it is saturated, it refuses every number. |
| **Remember the newest ones; refuse a forgotten one by a watermark and a fingerprint together** | Chosen |

No bounded state can accept every unused number and refuse every used one. So it must refuse some unused ones, and the design chooses which. The watermark alone never refuses a rising number, and the fingerprints
alone keep random numbers working for 100 million holds. Neither has a false negative, so a number is refused only if both match.

Each of 4,096 shards keeps its newest 256 records, and evicts the rest when it has 7/4 as many, which is where its hash table would double. That needs no ordered index, and keeps the copy-on-write snapshots. A shard
with over 24,576 fingerprints frees them and matches every number, so a busy ledger with counters ends with a small state. An account has two watermarks: after random 64-bit numbers, a single one would refuse every number for good.

### What remains

Holds that ended before the activation left nothing in the state, and replicas need not have the history. To refuse what it cannot remember, version 3 would have to refuse every number on every earlier account.
`number_that_ended_under_version_2_is_refused` is expected to fail.

## The exchange

The payee of one half is the payer of the other, so its void made its own hold unpostable. Refusing every such void would stop a bank from declining an offer. The ledger therefore counts the open holds by their terms, and refuses only
once the counterpart is open. Two banks that both want to give up now wait for the expiry, or ask the operator.

## Freezes

That a freeze replaces the previous one, and stops the post of a hold, was suspected as a wrong answer. Both are the operator's documented decisions, `both` freezes both directions, and the statement shows each change. They are unchanged.

The statement indexer has its own copy of the effects of each operation, which was suspected too. It reads only posted operations, and no rule version has changed an effect, so no wrong statement could be produced.

## Cost

`ledger_bench` with 10 million accounts, release builds on an idle 32-core virtual machine, three alternating runs, in ns per operation:

| | Rule version 2 | Rule version 3 |
|---|---|---|
| `reserve` and `post`, 10,000 holds open | 316, 189, 222 | 380, 375, 375 |
| Transfers, Zipf 1.0 | 78, 49, 68 | 63, 48, 47 |

A hold operation takes about 150 ns longer, which leaves 2.7 million a second on one core. The transfers' difference is noise. The second measurement, with 500,000 open holds, failed under version 3: the benchmark itself reused its numbers.

That was the first design. The same benchmark before and after the watermarks and fingerprints, on two cores of a busy machine:

| | Newest only | Watermarks and fingerprints |
|---|---|---|
| `reserve` and `post`, 10,000 holds open | 428, 504, 525 | 497, 542, 569 |
| The same, 500,000 open | 450, 525, 473 | 649, 597, 677 |
| Transfers, Zipf 1.0 | 58, 39, 48 | 36, 39, 39 |

It ends 5 million holds with rising numbers. Random numbers add a binary search, and fuller shards a longer merge at each eviction; neither was timed. The tables take up to 460 MB, as before, and a watermark about 40 bytes.

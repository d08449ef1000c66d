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
| **Remember the newest ones** | Chosen |

There are two tables, so that posts do not displace the holds that matter most: those that ended while the payee did nothing, as when it was down with a stored post. Each of 4,096 shards keeps its newest 256 and 2,048, and drops
the rest when it has 7/4 as many, which is where its hash table would double. That needs no ordered index, and keeps the copy-on-write snapshots.

**What remains.** No bounded state can refuse every earlier number. A late post still finds a later hold if the payer reuses the number after about 8 million other holds have lapsed, or 1 million have been settled. The shard's hash has no key, so a payer
can force that with 2,048 lapsed holds whose numbers it has searched for. Holds that ended before the activation are not remembered.
`late_post_finds_no_later_hold_after_many_others_have_ended` is expected to fail, with 448 posted holds in one shard.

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
The tables take up to 470 MB, and up to 390 MB of a snapshot.

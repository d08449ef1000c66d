# Ledger: account layout, interest run and digest

## Problem

Every replica applies every transaction, so one nanosecond per transfer costs 0.006 cores with six replicas
at 1M tx/s. With 10 million accounts the requirements are at least 5M transfers/s on one core, an interest
run within 50 ms, and a digest of the state (not of the history) that is cheap enough to take between
batches. Account IDs are arbitrary `u64` values.

All figures come from `examples/ledger_bench.rs` on a busy 32-core virtual machine (load average 4 to 14).
Variants ran alternately, three times each. One binary varied by up to 1.7 times between runs, so the tables
give ranges, and only large differences mean anything.

## Transfers

Accounts are 16-byte rows of one array. The owner never changes, so it lives in the index, and a transfer
touches two cache lines of rows. Each step includes the ones above it.

| Step | ns per transfer, Zipf 1.0 |
|---|---|
| Hash map of aligned 256-ID pages; a prefetch pass, then an apply pass that looks up again (`a568f15`) | 116 to 157 |
| Sorted array of ranges instead of the pages | 136 to 158 |
| The apply pass reuses the prefetch pass's look-ups | 64 to 88 |
| Look-ups forced inline | 59 to 83 |
| For comparison: without the loop that loads the rows ahead (and not inlined) | 121 to 167 |

- Wrong guess: a repeated look-up would be nearly free, because its data is cached. The profile showed more
  time in the look-ups than in the rest of `apply_batch`.
- Second wrong guess: that time was cache misses in the page map, which a 7 KB sorted array would remove.
  The swap alone gained nothing, since ten dependent search steps cost as much. The array stays because it
  needs no per-account entries at the unaligned ends of a range. The two were not compared again after the
  look-ups were reused.
- Ranges shorter than 256 go to a hash map, which bounds the cost of inserting into the array. With 10
  million sparse IDs that gives 234 ns per transfer, 64 ms per interest run and an 881 ms stall when the map
  doubles. These miss the targets. The map is now [sharded](bugs/account-map-pause.md), which bounds the stall.
- The prefetch was first plain loads through `black_box`. A prefetch instruction changed 94 to 147 ns into 87 to 92.
- Doubling the row array stalled one `open_accounts` for 73 to 81 ms. Reserving address space for all rows
  once the ledger is large reduced the longest one to 1.4 to 7.2 ms.

## Digest

Hashing 160 MB per digest is too slow. A multiset hash of (ID, balance) needs two hashes per changed
account, which an interest run would pay 10 million times. The digest instead uses linear checksums,
`sum(weight(id) * field) mod 2^128`: one weight and one multiplication per change, and 0.3 µs per digest. It
does not resist constructed collisions, which the fault model does not require: nodes are not Byzantine.

## Interest run

Lazy accrual would make the run constant-time, but the funding total and the digest both need every rounded
amount at that position. So the run is one eager pass. Atomicity would need a checking pass before it; the
ledger tracks the sum of absolute balances, and skips that pass when the sum proves that nothing overflows.

The guess was that memory bandwidth would limit the pass. It is arithmetic: with the rounding replaced by a
constant, the pass takes 13 to 16 ms.

| Variant | ms |
|---|---|
| Sign and magnitude, SplitMix64 weights | 44 to 77 |
| No branch: always split the balance at 2 × 10^9 | 51 to 90 |
| The same with wyrand weights, and totals recomputed instead of adjusted | 39 to 69 |
| Split only large balances; round by two comparisons of the remainder | 31 to 72 |
| The same with weights from a table of 256 times a weight per block | 35 to 42; best run no better |
| **Split only large balances; test for a tie independently of the division** | **27 to 39** |
| The same in two loops per block of 64 rows, or of 1,024 | 27 to 29, or 31 to 39; best run no better |

The chosen variant shortens the dependency chain per account. With block checksums added, it took 45 to 60 ms.

Applying the run lazily was considered again, and not built: replicas take a digest every 250 ms, which would force the
rest of the pass at an arbitrary moment. The pass was made shorter instead. Each step includes the ones above it:

| Step | One replica, ms | Slowest of six at once, ms | On one core, ms |
|---|---|---|---|
| One thread | 43 to 63 | 53 to 65 | |
| Four threads that take blocks from a queue; sums in registers | 13 to 19 | 20 to 34 | 34 to 46 |
| The same at a load average of 35 | 13 to 19 | 30 to 60 | |
| A loop that the compiler vectorizes for AVX-512 | 9 to 15 | 21 to 40 | 21 to 24 |

The load average was 17 to 23 in the other rows. Threads alone missed the limit on an oversubscribed machine, because they
do not reduce the work. The vector loop estimates the quotient in floating point and corrects it by the exact remainder,
and keeps the 128-bit sums as 32-bit digits. Six replicas then move 1.9 GB in 21 ms at best, so the limit is probably memory
bandwidth. Separate arrays for balances and limits would halve that, but cost each transfer a third cache miss.

## Rules

- **Half to even.** Truncation always favors the payer, and half up inflates magnitudes. Half to even is
  unbiased and symmetric in sign.
- **Business dates must increase.** Deduplication covers only a retry under the same transaction ID; an
  operator's script that is run twice generates a new one. The cost is that a mistyped future date blocks the
  runs before it, because the ledger has no clock to check it against.
- **The operator debits only its own accounts**, and must own the funding account, so a mistyped account ID
  cannot charge a bank.
- **Legs are checked in order**, not netted. A leg then has exactly the rules and results of a transfer.
- **One result for a missing and a foreign debit account**, checked before the balance, so that a refusal
  tells a bank nothing about another bank's funds.

# Holds, currencies and controls

## Problem

An instant payment needed an escrow account and the bank's own timer. Euros could be paid into a dollar account, a suspended member still received money, and no account closed.
The new rules had to leave every earlier result as it was, work on replicas that get neither IDs nor memos, and cost plain transfers at most 5% of their apply rate.

## Decisions

The rejected options were compared by reading the code, and not built.

| Question | Chosen | Rejected |
|---|---|---|
| What names a hold? | The debit account and a number that the payer chooses. A file can then hold a `reserve` and its `post`. | The position of its `reserve`, the first plan, which needs no uniqueness rule. But a restore assigns positions again, and banks then resubmit what it lost: a resubmitted `post` could settle another hold between the same two accounts. The transaction ID: apply-only replicas do not get it. |
| How does a hold expire? | Posts are refused by commit time, and a replica submits an `expire` transaction that releases the amount. | Releasing in `set_commit_time`. An idle cluster has no batch and so no time, tails and statements have rows only for transactions, and a million simultaneous expiries would stall apply. A control record per expiry: one at a time, and banks do not read them. |
| Who submits it? | Replicas, in a session that gateways restrict to payloads with the tag `0xfe`. It opens only when something is due. | The operator's scheduler: an extra step that can be forgotten. A poller on `http` or gateway nodes, which may already act for the operator: not every cluster has the first, and both would query replicas for ever. |
| Under which ID? | A random UUIDv7, and replicas take turns 0.5 s apart. | An ID derived from the hold, so that deduplication removes repetitions. One attempt from a clock that is ahead would use it up. |
| How does a new cluster start with version 2? | The second half of its `cluster_id`, a hash of the first, is seeded with the version. Every data directory, archive segment and certificate already has that ID. | A control record at position 0: every position in the manual moves, and outside checkers find a transaction that nobody submitted. A key in the cluster file: released clients refuse unknown keys, `verify` may have no file, and it would need the guards that `state_machine` has. |
| What makes an exchange safe? | Each hold states what its payer must receive, and only `post_exchange` posts it. | An atomic post of two ordinary holds. The payee of the first could post it alone. Without the shared number, it could offer an unrelated payment of the same amount as its leg. |
| May the payer void? | Only from the expiry time on. It may post at any time before. | At any time: the payee could not credit its customer on the strength of the hold. |
| Does a hold that credits an account prevent its closing? | No; it can then only be released. | Yes: each `reserve` would also write to the credit account. |
| Where is the reason of a move? | In the operation. | In the memo, which the ledger cannot see, and so cannot require. |
| Which check wins? | A list per operation. | The lowest code, as before. The codes 12 and 13 were taken, so a closed account would have reported `overdraft_limit_exceeded`. |

Holds and controls are fixed-size records in 4,096 copy-on-write hash tables, each with a checksum. Most holds are posted in time, so there is no index by expiry: each shard has a lower bound that only a search raises.
Reserved amounts are a dense array that the holds determine, and the spare top bit of an account's limit says whether to read it.

## Measurements

A 32-core virtual machine at a load average of 45 to 170, release builds, one core. Single runs of one binary varied by 1.5 times, which first hid a loss of 20%. The comparison with the previous ledger therefore linked
both into one program, gave them the same 5,120 transfers in alternating order, and took the median of 150 pairs; that repeats within 4 points. Each step includes the ones above it.

| Step | Time per transfer, against `9aa249ba`: ranges of accounts | 1 million single accounts |
|---|---|---|
| The new checks in the transfer loop, with prefetched handles of 40 bytes | +17% to +23% | +22% to +28% |
| Owner and amount are checked while prefetching, so a transfer is parsed once and applied in a loop of its own | +2% to +8% | +21% to +27% |
| Fields are read after one length check; index entries of a large map are prefetched | −5% to −11% (three runs) | −36% to −48% |

The last row's two changes were measured together; the second applies only to the last column. The first was found in the disassembly: each field passed through a `Result` whose error shared its bytes, and was
assembled from four loads. The old ledger had that cost too, so it pays for the new checks.

| `ledger_bench`, 10 million accounts, Zipf 1.0, ns per operation | First version, two runs | Final, three runs |
|---|---|---|
| `reserve` and `post`, 10,000 holds open | 516, 622 | 176 to 235 |
| The same, 500,000 open | 676, 790 | 248 to 300 |
| Transfers while those are open | 141 to 192 | 56 to 64 |
| Transfers without holds, in the same runs | 61, 62 | 38 to 53 |

- Wrong guess: few accounts have the flag, so their path can be slow. With uneven traffic the busiest accounts always have a hold, and half of the transfers took that path. It is now inline, and the reserved amount is prefetched.
- The first prefetch of a hold was a real lookup, whose comparison waited for the miss. A search whose predicate accepts the first candidate gives its address without loading it.
- `array::map` with a closure that returns a handle was not inlined, and took a tenth of the profile.

| Other measurement; one run unless stated | Result |
|---|---|
| `measure_holds`: 3 lane nodes, 3 replicas and 6 banks, all on 4 cores, data in memory, no link delay, 64-byte transactions, three runs of 2 s | 488,000 to 598,000 operations/s; transfers 723,000 to 764,000 |
| 400,000 holds that expire within 1.0 s, on that cluster with statements | Released after 9 ms to 1.06 s, median 0.31 s; 21,652 rejected repetitions |
| A snapshot begins with 490,000 holds open | 0.2 ms; the next 10,000 reservations take 13 ms instead of 3, and copy the shards |
| 100 million accounts, 4 cores | An interest run takes 140 to 155 ms (three runs). A snapshot has 1.6 GB, and is restored from memory in 1.6 s. |

A million holds and posts per second on 32 cores, and a running cluster with 100 million accounts, were not measured here.

# The replica's cost per transaction and per round

Profiles are from `perf` on a busy machine of 32 cores, without link-time optimization, and are diagnostic.

## At 1 million tx/s

A replica's thread used 0.51 cores, or 510 ns per transaction.

| Part | Share |
|---|---|
| The benchmark's trace: fingerprints, and their writes | 15% |
| Ledger | 15% |
| Page faults, in the first seconds of a run | 12% |
| Decryption | 10% |
| Receiving | 9% |
| Copying frames; checking records; checksums | 4%; 4%; 3% |

Decryption, the two copies and the checksum are the floor for bytes that arrive by TLS: about 130 ns. Wake-ups are 1.5%.

- The search for an account's range was the largest symbol before: 70 ns per transaction by the profile. A radix table now leaves at most one
  comparison for evenly spread ranges, and a binary search within one bucket otherwise. `ledger_bench` went from 83, 80 and 123 ns to 88, 73 and 105 ns in
  alternating runs, which is within that machine's noise. Much of the symbol's time was the cache miss on the record, not the search.
- So the check of a batch's records now prefetches as iteration does, and apply prefetches the start of the next batch. Neither was timed by itself.

## Idle

The profile is flat: cold caches after each wake-up. A replica that reads from members, has applied all complete rounds and serves no tail now leaves light
entries in their sockets until the next summary, before which it could not apply them. At 100 tx/s, six replicas went from 0.47, 0.47 and 0.49 cores to
0.39, 0.39 and 0.41 in alternating runs, with the same lag.

In a tree this failed (`bf1552a`): a replica took two slow relays for silent, and read from the members. Trees are therefore excluded. What remains is one
message per lane and tick, the check of the ledger's blocks (5%) and the file of frontiers (7%).

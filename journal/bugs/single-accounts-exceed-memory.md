# An account that is opened alone took 147 bytes

- **Found by** a model testing large states, on `7601c1c2`, whose manual stated 32 bytes.
- **Cause.** Besides its row (16 bytes) and its entry in the hash map (about 27), each range had 32 bytes in an array, and an entry in each of two B-trees, whose nodes a restore leaves half full.
- **Fix.** The B-trees became sorted blocks of 4-byte indexes into that array, and a range takes 24 bytes. The array of a large ledger reserves its address space once, instead of doubling.
- **Result.** 4 million such accounts take 83 bytes each after a restart, in one run.
- **Not done.** 32 bytes would need a hash map without keys, and so another cache miss in every transfer. The manual states the present size.
- **Test.** `any_order_of_insertions_is_sorted_in_few_bytes`.

# Two documented limits do not hold

**Open.** No fix has been tried. Models testing the limits showed both on `7601c1c2`.

- **ID policies.** With 1,024 lanes on three nodes, an archive and 4,095 policies, the lane thread goes from 15% to over 90% of a CPU, and at most 11 of 400 transfers are acknowledged in 20 s. 256 lanes, or `history = "keep"`, pass.
- **Single accounts.** Each of 4 million accounts with separate IDs takes 147 bytes, against 17 in ranges of 1,000. The ledger's limit would then need about 20 GB (extrapolated).

# Many ID policies stalled the order

- **Found by** a model testing the limits, on `7601c1c2`.
- **Symptom.** With 1,024 lanes on three nodes, an archive and 4,095 policies, the lane thread went from 15% to over 90% of a CPU, and at most 11 transfers were acknowledged in 20 s.
- **Cause.** Each report of a replica was answered with the union of all lanes' policies: 4 million binary searches. The maintainer also decoded each lane's policies into a B-tree.
- **Fix.** The node keeps the union, and reads a lane's policies only when their number has changed. Unions and decoding take linear time.
  In one run on a busy machine, the thread went from 22% to 27%, and 212 transfers were acknowledged. The longest gap was 1.3 s.
- **Rejected.** Skipping equal lists: the comparison alone reads 32 MB per report.
- **Test.** `union_reads_only_the_policies_of_lanes_that_have_new_ones`.
- **Limit.** Each checkpoint still repeats the policies for every lane, about 12 MB at these limits (derived). Sharing them needs a new format.

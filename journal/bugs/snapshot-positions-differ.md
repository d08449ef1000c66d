# `lanecast snapshot` succeeded with snapshots at different positions

- **Found by** a model testing replicas.
- **Symptom.** While a periodic snapshot of 26 million accounts was being written, the command exited with 0 and printed the positions 965, 964 and 964.
- **Cause.** A busy replica passes the requested round and uses a later one. The command checked only that each had stored a snapshot.
- **Fix.** The command requests a new round while the positions differ, up to 10 times within its timeout, and otherwise exits with 1.
- **Test.** `snapshots_are_repeated_while_their_positions_differ`.
- **Cost.** Each repetition writes another snapshot.

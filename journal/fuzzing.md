# Fuzzing the decoders

Only the message codec had a test with damaged input that was generated; the other decoders had
fixtures and hand-picked faults. Checksums also hid the code behind them from any random input.

## Design

- **One check, two drivers.** The checks are a workspace crate, so `cargo test --workspace` compiles
  and runs them, and an API change cannot leave the fuzz targets behind. `fuzz/` only adds libFuzzer.
- **No `cargo-fuzz` binary.** `cargo install cargo-fuzz` without `--locked` failed on Rust 1.95 (a
  dependency needs 1.97). Coverage instrumentation is five stable compiler flags, so `fuzz/run.sh`
  passes them itself. The layout is that of `cargo-fuzz`, but that tool has not been run on it.
- **A counting allocator.** libFuzzer's `-malloc_limit_mb` needs a sanitizer's hooks, and its RSS
  limit misses memory that is never written. Two of the findings below came from the allocator.
- **Private decoders.** The transport and the link emulator export checks behind a `fuzzing`
  feature. The posting reader and the result log are self-contained, and are included with `#[path]`.

## Findings

None is reachable by a client. All but the last need a correct checksum over wrong fields, so they
would follow a defect in a writer. Each has an input in `crates/fuzz-checks/regressions/`.

| Symptom | Cause | Fix | Found by |
|---|---|---|---|
| Panic on an ID index page | `payload_bytes` above the page size | Checked with the checksum | Fuzzer, within 8 s |
| Panic when a filter loads | More blocks than `record_count` implies | The count must match exactly; too few blocks would have given false negatives | Reading |
| Overflows, and 201 MB allocated for an 8 KiB run file | Run descriptors were trusted | Validated against the file's length at open | Reading |
| Overflow in log recovery, with overflow checks on | The skip after index 2^64 - 1 was built before the index was checked | No skip follows that index | Reading |
| 267 MB allocated for a tiny trace | The checker allocated a block's `count` before reading it | Compared with the file's length first | Fuzzer, within 8 s |

Those found by reading were confirmed with a constructed input before the fix.

## Measurements (busy 32-core machine, 6 jobs)

- After the fixes, 21 targets ran for 20 s each without a failure: from 46,000 inputs (`wal_damage`)
  to 2.3 million (`batch`). That is a brief run; no long campaign has been made.
- Four planted defects were each found within 20 s: the gateway without its `client_id` check, a
  balance query without its owner check, a tail with the operator's rights, and a log record without
  its checksum.
- A cold build takes 105 s on 6 cores (408 CPU seconds). The property tests take 0.5 s.

## Equal damage to a round step and a checksum

A stored record's checksum was the body's CRC XOR the round step. `wal_damage` flipped the same bits in the step and in the adjacent byte of
the checksum, and a read returned an implied skip with a wrong round. Recovery also verifies the group's checksum; a read does not. The
checksum now includes a CRC of the whole length word. Records of version 1 keep the weakness, and consumers verify their chain hashes.

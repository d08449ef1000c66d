# Undecodable bytes in a file made distinct IDs equal

- **Found by:** a model checking a lead about unpaired surrogates.
- **Symptom:** in a UTF-16 file of JSON Lines, the IDs `a` + U+D800 and `a` + U+D801 both became `a` + U+FFFD, so only one of two equal transfers was paid.
  The same happened with `--encoding shift_jis`, in CSV with `--trust-ids`, and in `lookup`.
- **Cause:** `encoding_rs_io` replaces malformed sequences, and has no strict mode. Only UTF-8 was validated.
- **Fix:** `TextDecoder` calls `encoding_rs` without replacement, and writes a byte that is not UTF-8 for each malformed sequence. The row is then invalid in every encoding,
  also if the sequence is in a memo.
- **Rejected:** refusing U+FFFD, which a valid ID or memo may contain.
- **Elsewhere:** JSON escapes, command arguments, HTTP bodies and paths, and Python strings were tried on a cluster. All refuse undecodable IDs.
- **Cost:** UTF-8 input is copied and validated once more. A row that an earlier version has paid is recorded with U+FFFD in its ID, so a corrected ID is a new payment.
- **Tests:** `crates/postings/tests/postings/encodings.rs`.

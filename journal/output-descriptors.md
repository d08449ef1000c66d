# Inherited descriptors are duplicated, and permanent S3 errors fail at once

## Descriptors

**Problem.** `export --output /dev/stderr 2>FILE` lost its first row and exited with 0. On Linux, opening `/dev/fd/N` creates a second offset, so the summary overwrote the
row; for a socket it fails. An earlier fix had covered only standard output, and a list of path prefixes missed symbolic links.

**Mechanism.** All commands write rows through `OutputStream`. It follows links to a descriptor's number, or else compares the file's device and inode with those of the inherited
writable descriptors, and duplicates the match. The comparison alone is not enough: with `3>F 4>F` it could select the wrong offset, and `/dev/stdin <F` would be replaced.

| Case | Before | Now |
|---|---|---|
| `>F 2>F` | The summary overwrites the first row | Standard error shares the offset |
| A non-blocking pipe, socket or terminal | Fails once it is full | Waits |
| A read-only standard output | `io::Stdout` ignores `EBADF`, so the exit code is 0 | Exit code 2 |
| `--output F` while `F` is inherited read-only, as under `flock F` | Replaced | Replaced |

A closed standard output stays undetected: Rust's runtime opens `/dev/null` in its place before `main`.

## S3

`object_store` reports a wrong region, an expired token and a refused `http://` endpoint as `Generic`, like a network failure, so they were retried for 120 s. The conversion to
`ArchiveError` now reads the status and the kind from the error's sources, and names the setting to check; the answer to `HEAD` has no body that could. It lists the permanent cases,
so an unknown failure is still retried. Status 400 is permanent except with the code `RequestTimeout`.

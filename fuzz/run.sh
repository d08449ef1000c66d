#!/bin/bash
# Usage: fuzz/run.sh [--build-only | SECONDS [TARGET...]]
# Builds the fuzz targets on the stable toolchain and runs each for SECONDS (default 20), JOBS
# (default: the core count) at a time. Exits with a nonzero code if any target fails.
set -euo pipefail
cd "$(dirname "$0")"
duration_s=${1:-20}
targets=${*:2}
targets=${targets:-$(basename -s .rs fuzz_targets/*.rs)}
job_count=${JOBS:-$(nproc)}
host=$(rustc --print host-tuple)

# Fuzzes the dependency versions that the product uses.
cp ../Cargo.lock Cargo.lock
# The instrumentation of `cargo fuzz --sanitizer none`. `--target` exempts build scripts from it.
RUSTFLAGS="-Cpasses=sancov-module -Cllvm-args=-sanitizer-coverage-level=4
  -Cllvm-args=-sanitizer-coverage-inline-8bit-counters -Cllvm-args=-sanitizer-coverage-pc-table
  -Cllvm-args=-sanitizer-coverage-trace-compares"
RUSTFLAGS=${RUSTFLAGS//$'\n'/} cargo build --quiet --release --jobs "$job_count" \
  --target "$host" --target-dir target --bins --example write_seeds
[[ $duration_s != --build-only ]] || exit 0
binary_directory=target/$host/release
"$binary_directory/examples/write_seeds" corpus

run_target() {
  local log=artifacts/$1/log
  mkdir -p "artifacts/$1"
  if RAYON_NUM_THREADS=1 "$binary_directory/$1" "corpus/$1" -artifact_prefix="artifacts/$1/" \
    -max_total_time="$duration_s" -max_len=8192 -timeout=20 >"$log" 2>&1; then
    printf 'ok     %-16s %s\n' "$1" "$(grep DONE "$log")"
  else
    printf 'FAILED %-16s fuzz/%s\n%s\n' "$1" "$log" "$(tail -n 20 "$log")"
    return 1
  fi
}
export -f run_target
export binary_directory duration_s
xargs -n 1 -P "$job_count" bash -c 'run_target "$0"' <<<"$targets"

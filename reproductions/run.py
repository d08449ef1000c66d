#!/usr/bin/env python3
"""Runs the scripts that reproduce bugs on real processes, each on CPUs of its own.

A script takes the binary's path, and `--control` to leave its trigger out. It exits with 0 if the
product is right, 1 if it shows its bug and 2 after a set-up error, and prints its finding last.
A script that `open-bugs.toml` lists must show its bug; any other must exit with 0.
"""

import argparse
import contextlib
import os
import queue
import re
import signal
import subprocess
import sys
import tempfile
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

DIRECTORY = Path(__file__).resolve().parent
CPU_COUNT_PER_SCRIPT = 4
TIMEOUT_S = 300
BUG_EXIT_CODE = 1
# These take a minute or more, or need arguments. Run them directly.
MANUAL_NAMES = {
    "clients/damaged_memory_under_load",
    "operations/apply_only_replicas_fail_while_lanes_trim",
    "operations/archive_restores_id_policies",
    "operations/elections_after_rollbacks_and_reboots",
    "operations/overdue_calls_with_degraded_gateways",
    "operations/recovery_from_index_beside_stalled_log",
    "operations/retries_with_cached_id_filters",
    "operations/rolling_upgrade_from_0_4_0",
    "operations/snapshot_downloads_outlast_leases",
}


@dataclass(frozen=True)
class OpenBug:
    finding: str
    """A regular expression that the last line of the script's output must contain."""
    attempt_count: int = 1
    """The most runs, for a bug that depends on a race."""


def run_script(name: str, binary: Path, cpus: list[int]) -> tuple[int | None, str]:
    """Returns the exit code, or None after the timeout, and the output."""
    command = ["taskset", "-c", ",".join(map(str, cpus)), sys.executable, "-B"]
    command += [str(DIRECTORY / f"{name}.py"), str(binary)]
    with tempfile.TemporaryFile("w+", errors="replace") as log:
        with subprocess.Popen(
            command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True
        ) as process:
            exit_code = None
            with contextlib.suppress(subprocess.TimeoutExpired):
                exit_code = process.wait(TIMEOUT_S)
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
        log.seek(0)
        return exit_code, log.read().strip()


def check_script(name: str, bug: OpenBug | None, binary: Path, cpus: list[int]) -> bool:
    start_s = time.monotonic()
    for _ in range(bug.attempt_count if bug else 1):
        exit_code, output = run_script(name, binary, cpus)
        finding = output.rpartition("\n")[2]
        if bug:
            is_expected = exit_code == BUG_EXIT_CODE and bool(re.search(bug.finding, finding))
        else:
            is_expected = exit_code == 0
        if is_expected:
            verdict = "expected failure" if bug else "ok"
            print(f"{name}: {verdict} in {time.monotonic() - start_s:.0f} s: {finding[:200]}")
            return True
    expected = f"exit_code={BUG_EXIT_CODE} and finding={bug.finding!r}" if bug else "exit_code=0"
    print(f"{name}: FAILED with exit_code={exit_code}; expected {expected}\n{output[-4000:]}")
    return False


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("pattern", nargs="?", default="", help="a regular expression for AREA/NAME")
    options = parser.parse_args()
    with (DIRECTORY / "open-bugs.toml").open("rb") as file:
        bugs = {name: OpenBug(**fields) for name, fields in tomllib.load(file).items()}
    paths = (path for path in DIRECTORY.glob("*/*.py") if not path.stem.endswith("harness"))
    names = {f"{path.parent.name}/{path.stem}" for path in paths} - MANUAL_NAMES
    if missing_names := sorted(bugs.keys() - names):
        parser.error(f"open-bugs.toml names scripts that do not exist: {missing_names}")
    # The order of open-bugs.toml has the longest scripts first.
    selected_names = [
        name for name in [*bugs, *sorted(names - bugs.keys())] if re.search(options.pattern, name)
    ]
    if not selected_names:
        parser.error(f"no script matches pattern={options.pattern!r}")

    cpus = sorted(os.sched_getaffinity(0))
    job_count = max(1, len(cpus) // CPU_COUNT_PER_SCRIPT)
    free_cpu_sets: queue.Queue[list[int]] = queue.Queue()
    for index in range(job_count):
        free_cpu_sets.put(cpus[index * CPU_COUNT_PER_SCRIPT :][:CPU_COUNT_PER_SCRIPT])

    def run_job(name: str) -> bool:
        cpu_set = free_cpu_sets.get()
        try:
            return check_script(name, bugs.get(name), options.binary.resolve(), cpu_set)
        finally:
            free_cpu_sets.put(cpu_set)

    with ThreadPoolExecutor(job_count) as pool:
        results = list(pool.map(run_job, selected_names))
    print(f"{results.count(True)} passed, {results.count(False)} failed")
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())

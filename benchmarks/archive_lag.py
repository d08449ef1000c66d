"""Measures how far a trial's archive is behind its order. `docs/workloads.md` is the manual."""

import argparse
import bisect
import itertools
import json
import struct
import time
import urllib.request
from pathlib import Path

POLL_INTERVAL_S = 0.01
# Where a segment has its `first_position`; see `docs/storage.md`.
FIRST_POSITION = struct.Struct("<68xQ")


def record_segments(url: str, end_at: float) -> None:
    """Prints the time at which each segment first was readable, and its first position."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    sequence = 0
    while time.time() < end_at:
        try:
            with opener.open(f"{url}/segments/{sequence:020}", timeout=5) as response:
                (first_position,) = FIRST_POSITION.unpack_from(response.read())
        except OSError:
            time.sleep(POLL_INTERVAL_S)
            continue
        print(json.dumps([time.time(), first_position]), flush=True)
        sequence += 1


def print_lags(segment_path: Path, replica_paths: list[Path]) -> None:
    """Prints, per second, the longest time from a position's first apply to its segment."""
    reports = [json.loads(path.read_text())[0] for path in replica_paths]
    timelines = [
        [list(itertools.accumulate(column)) for column in zip(*report["apply_times"], strict=True)]
        for report in reports
        if report["apply_times"]
    ]
    lags: list[tuple[int, float]] = []
    for line in segment_path.read_text().splitlines():
        unix_time, position = json.loads(line)
        indexes = ((times_ms, bisect.bisect(ends, position)) for times_ms, ends in timelines)
        applied_times_ms = (times[index] for times, index in indexes if index < len(times))
        applied_ms = min(applied_times_ms, default=0)
        if applied_ms > 0:
            lag_ms = (unix_time - reports[0]["start_at"]) * 1000 - applied_ms
            lags.append((applied_ms // 1000, lag_ms))
    for second, group in itertools.groupby(lags, key=lambda lag: lag[0]):
        print(f"second={second} lag_max_ms={max(lag_ms for _, lag_ms in group):.0f}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    record = commands.add_parser("record")
    record.add_argument("url", help="the archive's HTTP address, readable without credentials")
    record.add_argument("--end-at", type=float, required=True, help="a Unix time")
    report = commands.add_parser("report")
    report.add_argument("segment_path", type=Path, help="the output of `record`")
    report.add_argument("replica_paths", type=Path, nargs="+", help="each a replica.json")
    arguments = parser.parse_args()
    if arguments.command == "record":
        record_segments(arguments.url, arguments.end_at)
    else:
        print_lags(arguments.segment_path, arguments.replica_paths)


if __name__ == "__main__":
    main()

"""Prints where the time of one trial of `fleet.py` went. `docs/workloads.md` is the manual."""

import argparse
import bisect
import gzip
import itertools
import json
import os
import re
import statistics
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from pathlib import Path

from fleet import Table, read_toml

TICKS_PER_S = os.sysconf("SC_CLK_TCK")
SAMPLED_POSITION_COUNT_MAX = 5000
LAST_MACHINE_COUNT = 6
STAGE_BUCKET = re.compile(r"^lanecast_stage_seconds_bucket\{(.*)\} (\d+)$", re.MULTILINE)
STAGE_SUM = re.compile(r"^lanecast_stage_seconds_sum\{(.*)\} (\S+)$", re.MULTILINE)
LED_LANE = re.compile(r'^lanecast_lane_leader\{.*lane="(\d+)".*\} 1', re.MULTILINE)
LAST_LANE = re.compile(r"last_lane.*lane=(\d+) wait_us=(\d+)")
LABEL = re.compile(r'(\w+)="([^"]*)"')


def get_quantile(values: Iterable[float], quantile: float) -> float:
    ordered = sorted(values)
    return ordered[min(int(len(ordered) * quantile), len(ordered) - 1)]


def print_table(header: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    for row in (header, ["---"] * len(header), *rows):
        print("|", " | ".join(map(str, row)), "|")
    print()


class Machine:
    """One machine's counters between its first and last sample with metrics."""

    def __init__(self, directory: Path, node: Table | None, device: str) -> None:
        self.directory = directory
        self.name = node["name"] if node else directory.parent.name
        self.role = node["roles"][0] if node else "load"
        self.region = node["region"] if node else ""
        samples = json.loads(gzip.decompress((directory / "samples.json.gz").read_bytes()))
        samples = [sample for sample in samples if sample["metrics"]]
        self.first, self.last = samples[0], samples[-1]
        self.duration_s = self.last["time_s"] - self.first["time_s"]
        self.stage_counts: dict[str, Counter[float]] = defaultdict(Counter)
        self.stage_sums_s: dict[str, float] = defaultdict(float)
        for sample, sign in ((self.first, -1), (self.last, 1)):
            for text, count in STAGE_BUCKET.findall(sample["metrics"]):
                labels = dict(LABEL.findall(text))
                self.stage_counts[labels["stage"]][float(labels["le"]) * 1e3] += sign * int(count)
            for text, sum_s in STAGE_SUM.findall(sample["metrics"]):
                self.stage_sums_s[dict(LABEL.findall(text))["stage"]] += sign * float(sum_s)
        start, end = read_counters(self.first, device), read_counters(self.last, device)
        self.rates = {name: (end[name] - start[name]) / self.duration_s for name in end}


def read_counters(sample: Table, device: str) -> dict[str, float]:
    """Returns seconds of CPU and disk time, and amounts of traffic, by their heading."""
    user, nice, system, idle, iowait, irq, softirq, steal = (
        int(field) / TICKS_PER_S for field in sample["cpu"].split()[1:9]
    )
    threads = [thread["stat"].rpartition(")")[2].split() for thread in sample["threads"]]
    own_user, own_system = (sum(int(row[at]) for row in threads) / TICKS_PER_S for at in (11, 12))
    link = sample["network"].partition(f"{device}:")[2].split()
    return {
        "Computing": own_user,
        "In the kernel": own_system,
        "Outside the process": user + nice + system + irq + softirq - own_user - own_system,
        "Withheld by the host": steal,
        "Idle": idle + iowait,
        "Threads ready, without a core": sum(
            int(thread["schedstat"].split()[1]) / 1e9 for thread in sample["threads"]
        ),
        "Disk busy": max(int(line.split()[12]) for line in sample["disks"].splitlines()) / 1e3,
        "MB/s received": int(link[0]) / 1e6,
        "1,000 packets/s received": int(link[1]) / 1e3,
        "MB/s sent": int(link[8]) / 1e6,
        "1,000 packets/s sent": int(link[9]) / 1e3,
    }


def format_stage(machines: Iterable[Machine], stage: str) -> str:
    """Formats the median and the 99th percentile, interpolated within their buckets."""
    counts: Counter[float] = Counter()
    for machine in machines:
        counts.update(machine.stage_counts[stage])
    points = [(0.0, 0), *sorted(counts.items())]
    if points[-1][1] <= 0:
        return ""
    texts = []
    for rank in (points[-1][1] * 0.5, points[-1][1] * 0.99):
        (low_ms, low), (high_ms, high) = next(
            pair for pair in itertools.pairwise(points) if pair[1][1] >= rank
        )
        time_ms = low_ms + (high_ms - low_ms) * (rank - low) / (high - low)
        texts.append(f"{time_ms:.1f}" if time_ms < float("inf") else f"over {low_ms:.0f}")
    return "; ".join(texts)


def print_stages(machines: list[Machine]) -> None:
    regions = list(dict.fromkeys(machine.region for machine in machines if machine.region))
    stages = sorted({stage for machine in machines for stage in machine.stage_counts})
    groups = [[machine for machine in machines if machine.region == name] for name in regions]
    rows = ([stage, *(format_stage(group, stage) for group in groups)] for stage in stages)
    print_table(["Stage: p50; p99, ms", *regions], rows)


def print_usage(machines: list[Machine]) -> None:
    groups = defaultdict(list)
    for machine in machines:
        groups[machine.role].append(machine.rates)
    rows = []
    for name in machines[0].rates:
        columns = ([rates[name] for rates in group] for group in groups.values())
        cells = ("; ".join(f"{get_quantile(c, q):.2f}" for q in (0.5, 0.9, 1)) for c in columns)
        rows.append([name, *cells])
    print_table(["Seconds per second: median machine; 90%; highest", *groups], rows)


def print_last_machines(title: str, weights: Counter[str], machines: list[Machine]) -> None:
    by_name = {machine.name: machine for machine in machines}
    columns = ("Withheld by the host", "Computing", "Outside the process", "MB/s sent")
    stages = ("tick_delay", "peer_transit", "wal_sync")
    rows = []
    for name, weight in weights.most_common(LAST_MACHINE_COUNT):
        rates = (f"{by_name[name].rates[column]:.2f}" for column in columns)
        times = (format_stage([by_name[name]], stage) for stage in stages)
        rows.append([name, f"{weight / weights.total():.0%}", *rates, *times])
    print_table([title, "Share", *columns, *stages], rows)


def print_last_lanes(machines: list[Machine]) -> None:
    """Attributes a wait to the node that led the lane in the first sample, or else in the last."""
    leaders = {
        lane: machine.name
        for key in ("last", "first")
        for machine in machines
        for lane in LED_LANE.findall(getattr(machine, key)["metrics"])
    }
    waits_us: Counter[str] = Counter()
    for machine in machines:
        for lane, wait_us in LAST_LANE.findall((machine.directory / "log.txt").read_text()):
            waits_us[leaders[lane]] += int(wait_us)
    print_last_machines("Leader of the last lane", waits_us, machines)


def print_replicas(machines: list[Machine]) -> None:
    """Prints the time from a posting's due time until half, 90% and all replicas had applied it."""
    due_times, timelines = [], {}
    for machine in machines:
        if (path := machine.directory / "part.json").exists():
            due_times += json.loads(path.read_text())["due_times"]
        if (path := machine.directory / "replica.json").exists():
            steps = zip(*json.loads(path.read_text())[0]["apply_times"], strict=True)
            timelines[machine.name] = [list(itertools.accumulate(column)) for column in steps]
    if not due_times or not timelines:
        return
    rankings = []
    for position, due_ms in due_times[:: len(due_times) // SAMPLED_POSITION_COUNT_MAX + 1]:
        lags = []
        for name, (times_ms, ends) in timelines.items():
            index = bisect.bisect(ends, position)
            lags.append((times_ms[index] - due_ms if index < len(ends) else float("inf"), name))
        rankings.append(sorted(lags))
    rows = []
    for title, quantile in (("First", 0), ("Half", 0.5), ("90%", 0.9), ("Last", 1)):
        lags_ms = [get_quantile((lag for lag, _ in ranking), quantile) for ranking in rankings]
        rows.append([title, statistics.median_low(lags_ms), get_quantile(lags_ms, 0.99)])
    print_table([f"Of {len(timelines)} replicas", "p50, ms", "p99"], rows)
    print_last_machines("Last replica", Counter(ranking[-1][1] for ranking in rankings), machines)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("trial_directory", type=Path)
    parser.add_argument("output_directories", type=Path, nargs="+", help="each as HOST/TRIAL")
    parser.add_argument("--device", default="eth0", help="the machines' network device")
    arguments = parser.parse_args()
    trial = read_toml(arguments.trial_directory / "trial.toml")
    nodes = {node["host"]: node for node in trial["nodes"]}
    machines = [
        Machine(path, nodes.get(path.parent.name), arguments.device)
        for path in arguments.output_directories
    ]
    print_stages(machines)
    print_usage(machines)
    print_last_lanes(machines)
    print_replicas(machines)


if __name__ == "__main__":
    main()

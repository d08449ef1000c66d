"""Runs a workload on separate machines. `docs/workloads.md` is the manual."""

import argparse
import contextlib
import gzip
import json
import shutil
import signal
import subprocess
import sys
import threading
import time
import tomllib
import urllib.request
from pathlib import Path
from typing import Any

NODE_PORT = 7400
METRICS_ADDRESS = "127.0.0.1:9400"
SAMPLE_INTERVAL_S = 5
# A part is terminated this long before the nodes, so that it can still report their positions.
PART_STOP_MARGIN_S = 3
FAULT_ACTIONS = ("pause", "kill")
Table = dict[str, Any]


def read_toml(path: Path) -> Table:
    return tomllib.loads(path.read_text("utf-8-sig"))


def prepare_trial(trial_directory: Path) -> None:
    """Creates the cluster of the trial's `trial.toml`."""
    trial = read_toml(trial_directory / "trial.toml")
    tables = []
    for node in trial["nodes"]:
        keys = {key: value for key, value in node.items() if key != "host"}
        keys["address"] = f"{node['host']}:{NODE_PORT}"
        tables += ["[[nodes]]", *(f"{key} = {json.dumps(value)}" for key, value in keys.items())]
    names = {node["name"] for node in trial["nodes"]}
    for fault in trial.get("faults", []):
        if fault["action"] not in FAULT_ACTIONS or fault["node"] not in names:
            sys.exit(f"error: fault={fault} needs a node's name and an action of {FAULT_ACTIONS}")
    fleet_path = trial_directory / "fleet.toml"
    fleet_path.write_text("\n".join(tables))
    command = [trial_directory / trial["binary"], "init", "--dir", trial_directory / "cluster"]
    command += ["--fleet", fleet_path, "--metrics-addresses", METRICS_ADDRESS]
    subprocess.run([*command, *trial["init_arguments"]], check=True, stdout=subprocess.DEVNULL)


def read_metrics() -> str:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        with opener.open(f"http://{METRICS_ADDRESS}/metrics", timeout=1) as response:
            return str(response.read().decode())
    except OSError as error:
        return f"# {error}"


def read_threads(process: subprocess.Popen[bytes] | None) -> list[Table]:
    """Returns the kernel's accounting of each thread of `process` that is still running."""
    threads = []
    for directory in Path(f"/proc/{process.pid}/task").glob("*") if process else ():
        with contextlib.suppress(OSError):
            threads.append({name: (directory / name).read_text() for name in ("stat", "schedstat")})
    return threads


class TrialRun:
    """This machine's share of one trial. Times are seconds from the start of the first phase."""

    def __init__(self, trial_directory: Path, arguments: argparse.Namespace, start_at: int) -> None:
        self.trial = read_toml(trial_directory / "trial.toml")
        self.binary = trial_directory / self.trial["binary"]
        self.workload_path = trial_directory / "workload.toml"
        self.cluster_directory = trial_directory / "cluster"
        self.host: str = arguments.host
        self.data_directory: Path = arguments.data_directory / trial_directory.name
        self.output_directory: Path = arguments.output_directory / trial_directory.name
        self.start_at = start_at + self.trial["setup_s"]
        self.duration_s = sum(
            phase["duration_s"] for phase in read_toml(self.workload_path)["phases"]
        )
        self.end_s = self.duration_s + self.trial["drain_s"]
        self.process: subprocess.Popen[bytes] | None = None

    def wait_until(self, time_s: float) -> None:
        stop_event.wait(max(0, self.start_at + time_s - time.time()))

    def spawn_process(self, *arguments: str | Path) -> subprocess.Popen[bytes]:
        with (self.output_directory / "log.txt").open("a") as log:
            self.process = subprocess.Popen([self.binary, *arguments], stdout=log, stderr=log)
        return self.process

    def spawn_bench(self, report_name: str, *arguments: str | Path) -> subprocess.Popen[bytes]:
        common = ("--start-at", str(self.start_at), "--report", self.output_directory / report_name)
        return self.spawn_process("bench", self.workload_path, *common, *arguments)

    def record_samples(self) -> None:
        """Records the machine's counters throughout the phases; its metrics and threads 3 times."""
        times_s = range(0, int(self.duration_s) + 1, SAMPLE_INTERVAL_S)
        metrics_times_s = (*times_s[1:2], times_s[len(times_s) // 2], times_s[-1])
        samples = []
        for time_s in times_s:
            self.wait_until(time_s)
            samples.append(
                {
                    "time_s": time.time() - self.start_at,
                    "cpu": Path("/proc/stat").read_text().splitlines()[0],
                    "network": Path("/proc/net/dev").read_text(),
                    "disks": Path("/proc/diskstats").read_text(),
                    "threads": read_threads(self.process) if time_s in metrics_times_s else [],
                    "disk_used_bytes": shutil.disk_usage(self.data_directory).used,
                    "metrics": read_metrics() if time_s in metrics_times_s else "",
                }
            )
        path = self.output_directory / "samples.json.gz"
        path.write_bytes(gzip.compress(json.dumps(samples).encode()))

    def run_part(self, part_index: int) -> None:
        part = f"{part_index + 1}/{len(self.trial['load_hosts'])}"
        # Gives the nodes time to elect their leaders.
        self.wait_until(-self.trial["setup_s"] * 0.6)
        cluster_path = self.cluster_directory / "cluster.toml"
        process = self.spawn_bench("part.json", "--cluster", cluster_path, "--sums", "--part", part)
        stop_at = self.start_at + self.end_s - PART_STOP_MARGIN_S
        while process.poll() is None and time.time() < stop_at:
            if stop_event.wait(0.2):
                break
        process.terminate()
        process.wait()

    def run_node(self, node: Table) -> None:
        node_directory = self.data_directory / "node"
        trace_directory = self.data_directory / "traces"
        shutil.copytree(self.cluster_directory / "nodes" / node["name"] / "data", node_directory)
        arguments: list[str | Path] = ["node", "--cluster", self.cluster_directory / "cluster.toml"]
        arguments += ["--name", node["name"], "--data-directory", node_directory]
        if "replica" in node["roles"]:
            arguments += ["--trace-dir", trace_directory]
        process = self.spawn_process(*arguments)
        try:
            faults = [item for item in self.trial.get("faults", []) if item["node"] == node["name"]]
            for fault in faults:
                self.wait_until(fault["at_s"])
                process.send_signal(signal.SIGKILL if fault["action"] == "kill" else signal.SIGSTOP)
                self.wait_until(fault["at_s"] + fault["duration_s"])
                if fault["action"] == "kill":
                    process.wait()
                    process = self.spawn_process(*arguments)
                else:
                    process.send_signal(signal.SIGCONT)
            self.wait_until(self.end_s)
        finally:
            process.kill()
            process.wait()
        if "replica" in node["roles"]:
            self.spawn_bench("replica.json", "--traces", trace_directory).wait()

    def run_share(self) -> None:
        node = next((node for node in self.trial["nodes"] if node["host"] == self.host), None)
        if node is None and self.host not in self.trial["load_hosts"]:
            return
        self.data_directory.mkdir(parents=True)
        self.output_directory.mkdir(parents=True)
        sampler = threading.Thread(target=self.record_samples, daemon=True)
        sampler.start()
        if node is None:
            self.run_part(self.trial["load_hosts"].index(self.host))
        else:
            self.run_node(node)
        sampler.join()
        shutil.rmtree(self.data_directory)


def run_trials(arguments: argparse.Namespace) -> None:
    signal.signal(signal.SIGTERM, lambda *_: stop_event.set())
    start_at = arguments.start_at
    for trial_directory in arguments.trial_directories:
        run = TrialRun(trial_directory, arguments, start_at)
        run.wait_until(-run.trial["setup_s"])
        if stop_event.is_set():
            return
        run.run_share()
        start_at = run.start_at + int(run.end_s) + 1


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("command", choices=("prepare", "run"))
    parser.add_argument("trial_directories", type=Path, nargs="+")
    parser.add_argument("--host", help="this machine's name in trial.toml")
    parser.add_argument("--start-at", type=int, help="when the first trial's nodes start")
    parser.add_argument("--data-directory", type=Path)
    parser.add_argument("--output-directory", type=Path)
    arguments = parser.parse_args()
    if arguments.command == "prepare":
        for trial_directory in arguments.trial_directories:
            prepare_trial(trial_directory)
    elif None in vars(arguments).values():
        parser.error("run requires --host, --start-at, --data-directory and --output-directory")
    else:
        run_trials(arguments)


stop_event = threading.Event()

if __name__ == "__main__":
    main()

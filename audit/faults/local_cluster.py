"""Creates a cluster with `lanecast init`, and owns its processes, disks and proxy."""

import json
import os
import re
import shutil
import signal
import socket
import subprocess
import sys
from collections.abc import Iterable
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from pathlib import Path

from audit.faults import proxy
from audit.faults.disk import Disk
from audit.recording.cluster import Cluster, ProcedureError
from audit.recording.java_interface import JavaBridge

REGIONS = ("east", "central", "west")
BANK_NAMES = [f"bank-{number}" for number in range(1, 7)]
LANE_NODE_COUNT = 6
EXIT_TIMEOUT_S = 15
APPLY_ONLY_KEYS = {
    "replica-east-2": 'tail_shard = "1/2"',
    "replica-central-2": 'tail_shard = "2/2"',
    "replica-west-2": "statements = true",
}


@dataclass(frozen=True)
class Topology:
    has_relays: bool
    has_archive: bool
    member_count: int
    has_apply_only_replicas: bool


def choose_topology(seed: int) -> Topology:
    return Topology(seed % 2 == 1, seed % 4 >= 2, 5 if seed % 5 == 4 else 3, seed % 3 == 0)


def add_node_keys(text: str, name: str, lines: str) -> str:
    """Return the cluster file `text` with `lines` in the table of the node `name`."""
    return text.replace(f'name = "{name}"\n', f'name = "{name}"\n{lines}\n')


class LocalCluster:
    """`cleanup` ends the processes and unmounts the disks.

    A node starts with its entry of `node_binaries`, or else with `cluster.binary`.
    """

    def __init__(self, binary: Path, directory: Path, has_images: bool, cleanup: ExitStack) -> None:
        self.cluster = Cluster(binary, directory / "cluster" / "cluster.toml")
        self.has_images = has_images
        self.disks: dict[str, Disk] = {}
        self.next_binary: Path | None = None
        self.java_bridge: JavaBridge | None = None
        self.node_binaries: dict[str, Path] = {}
        self.node_cpus = sorted(os.sched_getaffinity(0))
        self.archive_directory = directory / "archive"
        self._directory = directory
        self._disk_cleanup = cleanup.enter_context(ExitStack())
        self._processes: dict[str, subprocess.Popen[bytes]] = {}
        cleanup.callback(lambda: self.kill_nodes(list(self._processes)))
        # With its own loopback address, no other program takes the port of a stopped node.
        process_id = os.getpid()
        self._host = f"127.{64 + (process_id >> 16)}.{process_id >> 8 & 255}.{process_id & 255}"
        self._ports = iter(range(7000, 8000))

    def allocate_address(self) -> str:
        for port in self._ports:
            # The probe never listens, so a child's duplicate of it cannot exclude the node.
            with suppress(OSError), socket.socket() as probe:
                probe.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
                probe.bind((self._host, port))
                return f"{self._host}:{port}"
        raise OSError(f"no free port on host={self._host}")

    def allocate_addresses(self, count: int) -> str:
        return ",".join(self.allocate_address() for _ in range(count))

    def start_cluster(self, topology: Topology) -> None:
        self._initialize_cluster(topology)
        self._processes["proxy"] = subprocess.Popen(
            [sys.executable, proxy.__file__, self.cluster.file], stdin=subprocess.PIPE, bufsize=0
        )
        self.start_founding_nodes()

    def start_founding_nodes(self) -> None:
        (self._directory / "logs").mkdir()
        names = list(self.cluster.read_nodes())
        for name in names:
            initial_data = self.cluster.file.parent / "nodes" / name / "data"
            # As in docs/deployment.md, nothing syncs the moved files before the node starts.
            shutil.move(initial_data, self.create_disk(name).data_directory)
        self.start_nodes(names)

    def _initialize_cluster(self, topology: Topology) -> None:
        relay_count = len(REGIONS) if topology.has_relays else 0
        replica_count = len(REGIONS) * (2 if topology.has_apply_only_replicas else 1)
        node_count = LANE_NODE_COUNT + replica_count + relay_count
        options = {
            "dir": self.cluster.file.parent,
            "regions": ",".join(REGIONS),
            "rtt-ms": "east-central=12,central-west=14,east-west=16",
            "lane-count": LANE_NODE_COUNT,
            "lane-node-count": LANE_NODE_COUNT,
            "member-count": topology.member_count,
            "replica-count": replica_count,
            "relay-count": relay_count,
            "bank-count": len(BANK_NAMES),
            "addresses": self.allocate_addresses(node_count),
            "metrics-addresses": self.allocate_addresses(node_count),
            "http-addresses": self.allocate_addresses(len(REGIONS)),
            "proxy": self.allocate_address(),
            "snapshot-interval-s": 4,
            "checkpoint-interval-s": 2,
        }
        if topology.has_archive:
            self.archive_directory.mkdir()
            options |= {"history": "archive", "archive-url": self.archive_directory}
            options |= {"log-retention-s": 1}
        self.run_init(options)
        if topology.has_apply_only_replicas:
            text = self.cluster.file.read_text()
            for name, key in APPLY_ONLY_KEYS.items():
                text = add_node_keys(text, name, f"apply_only = true\n{key}")
            self.cluster.file.write_text(text)

    def run_init(self, options: dict[str, object]) -> None:
        flags = [f"--{name}={value}" for name, value in options.items()]
        subprocess.run([self.cluster.binary, "init", *flags], check=True, stdout=subprocess.DEVNULL)

    def write_revision(self, text: str) -> None:
        """Replace the cluster file with `text`, under the next revision."""
        revision = self.cluster.read_config()["revision"] + 1
        new_file = self.cluster.file.with_suffix(".new")
        new_file.write_text(re.sub(r"(?m)^revision = \d+", f"revision = {revision}", text, count=1))
        new_file.replace(self.cluster.file)

    def create_disk(self, name: str) -> Disk:
        disk = self.disks[name] = Disk(self._directory / "disks" / name, self.has_images)
        self._disk_cleanup.callback(disk.unmount_image)
        return disk

    def read_lane_members(self) -> list[list[str]]:
        config = self.cluster.read_config()
        names = {node["id"]: node["name"] for node in config["nodes"]}
        return [[names[node_id] for node_id in lane["members"]] for lane in config["lanes"]]

    def start_nodes(self, names: Iterable[str]) -> None:
        for name in names:
            command = self.cluster.build_command(
                "node", "--name", name, "--data-directory", self.disks[name].data_directory
            )
            command[0] = str(self.node_binaries.get(name, self.cluster.binary))
            command = ["taskset", "--cpu-list", ",".join(map(str, self.node_cpus)), *command]
            with (self._directory / "logs" / f"{name}.log").open("ab") as log:
                self._processes[name] = subprocess.Popen(command, stdout=log, stderr=log)

    def start_empty_nodes(self, names: list[str]) -> None:
        for name in names:
            self.disks[name].wipe_files()
        self.start_nodes(names)

    def signal_nodes(self, names: Iterable[str], signal_number: signal.Signals) -> None:
        for name in names:
            self._processes[name].send_signal(signal_number)

    def kill_nodes(self, names: list[str]) -> None:
        self.signal_nodes(names, signal.SIGKILL)
        for name in names:
            self._processes.pop(name).wait()

    def power_off_nodes(self, names: list[str]) -> None:
        """Kill the nodes, and discard their disk proofs, and unsynced writes to disk images."""
        disks = [self.disks[name] for name in names if self.has_images]
        self.signal_nodes(names, signal.SIGSTOP)
        for disk in disks:
            disk.cut_power()
        self.kill_nodes(names)
        for disk in disks:
            disk.restore_power()
        for name in names:
            self.disks[name].remove_proof()

    def read_log(self, name: str) -> str:
        return (self._directory / "logs" / f"{name}.log").read_text(errors="replace")

    def wait_for_clean_exit(self, name: str) -> None:
        with suppress(subprocess.TimeoutExpired):
            self._processes[name].wait(EXIT_TIMEOUT_S)
        exit_code = self._processes[name].returncode
        self.kill_nodes([name])
        if exit_code != 0:
            raise ProcedureError(f"{name} has {exit_code=}, expected 0")

    def restart_node(self, name: str) -> None:
        self.signal_nodes([name], signal.SIGTERM)
        self.wait_for_clean_exit(name)
        self.start_nodes([name])

    def require_running_nodes(self) -> None:
        for name, process in self._processes.items():
            if (exit_code := process.poll()) is not None:
                raise ProcedureError(f"{name} ended by itself with {exit_code=}")

    def block_directions(self, directions: list[tuple[str, str]]) -> None:
        """Block exactly these pairs of source region and destination region."""
        proxy_input = self._processes["proxy"].stdin
        assert proxy_input is not None
        proxy_input.write(json.dumps(directions).encode() + b"\n")

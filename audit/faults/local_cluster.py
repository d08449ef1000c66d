"""Creates a cluster with `lanecast init`, and owns its processes, disks and proxy."""

import json
import os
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

REGIONS = ("east", "central", "west")
BANK_NAMES = [f"bank-{number}" for number in range(1, 7)]
LANE_NODE_COUNT = 6
EXIT_TIMEOUT_S = 15


@dataclass(frozen=True)
class Topology:
    has_relays: bool
    has_archive: bool
    member_count: int


def choose_topology(seed: int) -> Topology:
    return Topology(seed % 2 == 1, seed % 4 >= 2, 5 if seed % 5 == 4 else 3)


class LocalCluster:
    """`cleanup` ends the processes and unmounts the disks."""

    def __init__(self, binary: Path, directory: Path, has_images: bool, cleanup: ExitStack) -> None:
        self.cluster = Cluster(binary, directory / "cluster" / "cluster.toml")
        self.has_images = has_images
        self.disks: dict[str, Disk] = {}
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
            with suppress(OSError), socket.create_server((self._host, port)):
                return f"{self._host}:{port}"
        raise OSError(f"no free port on host={self._host}")

    def _allocate_addresses(self, count: int) -> str:
        return ",".join(self.allocate_address() for _ in range(count))

    def start_cluster(self, topology: Topology) -> None:
        self._initialize_cluster(topology)
        (self._directory / "logs").mkdir()
        self._processes["proxy"] = subprocess.Popen(
            [sys.executable, proxy.__file__, self.cluster.file], stdin=subprocess.PIPE, bufsize=0
        )
        names = list(self.cluster.read_nodes())
        for name in names:
            initial_data = self.cluster.file.parent / "nodes" / name / "data"
            # As in docs/deployment.md, nothing syncs the moved files before the node starts.
            shutil.move(initial_data, self.create_disk(name).data_directory)
        self.start_nodes(names)

    def _initialize_cluster(self, topology: Topology) -> None:
        relay_count = len(REGIONS) if topology.has_relays else 0
        node_count = LANE_NODE_COUNT + len(REGIONS) + relay_count
        options = {
            "dir": self.cluster.file.parent,
            "regions": ",".join(REGIONS),
            "rtt-ms": "east-central=12,central-west=14,east-west=16",
            "lane-count": LANE_NODE_COUNT,
            "lane-node-count": LANE_NODE_COUNT,
            "member-count": topology.member_count,
            "replica-count": len(REGIONS),
            "relay-count": relay_count,
            "bank-count": len(BANK_NAMES),
            "addresses": self._allocate_addresses(node_count),
            "metrics-addresses": self._allocate_addresses(node_count),
            "http-addresses": self._allocate_addresses(len(REGIONS)),
            "proxy": self.allocate_address(),
            "snapshot-interval-s": 4,
            "checkpoint-interval-s": 2,
        }
        if topology.has_archive:
            self.archive_directory.mkdir()
            options |= {"history": "archive", "archive-url": self.archive_directory}
            options |= {"log-retention-s": 1}
        flags = [f"--{name}={value}" for name, value in options.items()]
        subprocess.run([self.cluster.binary, "init", *flags], check=True, stdout=subprocess.DEVNULL)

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

    def require_running_nodes(self) -> None:
        for name, process in self._processes.items():
            if (exit_code := process.poll()) is not None:
                raise ProcedureError(f"{name} ended by itself with {exit_code=}")

    def block_directions(self, directions: list[tuple[str, str]]) -> None:
        """Block exactly these pairs of source region and destination region."""
        proxy_input = self._processes["proxy"].stdin
        assert proxy_input is not None
        proxy_input.write(json.dumps(directions).encode() + b"\n")

"""With `history = "discard"`, the replicas that keep statements fail in turn under load.

After each fault the base must advance again, and each replica must have all results and
statements. The lanes must trim before the first fault and after the last, or with --trim-each
after each.

Usage: statement_replicas_fail_in_turn.py BINARY [--control] [--seed N] [--copy-count 2|3]
       [--faults NAME,...] [--mounts] [--trim-each]
With --mounts, as root, each replica has an ext4 image, and a power loss discards its unsynced
writes. The control injects no fault.
"""

import argparse
import contextlib
import os
import random
import shutil
import signal
import sys
import time
from pathlib import Path

from harness import SetupError, run_scenario, wait_until
from statement_harness import (
    ACCOUNTS,
    RECOVERY_TIMEOUT_S,
    RESULT_BLOCK_BYTES,
    Load,
    ViolationError,
    flip_bit,
    get_replica_directory,
    initialize_discarding_cluster,
    wait_for_trim,
)

sys.path.append(str(Path(__file__).resolve().parents[2]))
from audit.faults.disk import Disk

# Longer than the snapshot interval and the retention together.
OUTAGE_S = 3


class Faults:
    """Each `inject_` method ends with all replicas running."""

    def __init__(self, cluster, rng, disks):
        self.cluster, self.rng, self.disks = cluster, rng, disks

    def list_copies(self):
        return [name for name, node in self.cluster.list_nodes().items() if node.get("statements")]

    def list_files(self, name, pattern):
        return sorted(get_replica_directory(self.cluster, name).glob(pattern))

    def list_segments(self, name):
        return sorted(
            self.list_files(name, "statements/*.full") + self.list_files(name, "statements/*.delta")
        )

    def flip_random_bit(self, path):
        # The replica may have replaced the file since it was listed.
        with contextlib.suppress(FileNotFoundError):
            flip_bit(path, self.rng.randrange(path.stat().st_size))

    @contextlib.contextmanager
    def stop_replicas(self, *names, outage_s=OUTAGE_S):
        for name in names:
            self.cluster.stop_node(name)
        yield
        time.sleep(outage_s)
        for name in names:
            self.cluster.start_node(name)

    def inject_kill(self, name):
        with self.stop_replicas(name):
            pass

    def inject_pause(self, name):
        self.cluster.processes[name].send_signal(signal.SIGSTOP)
        time.sleep(OUTAGE_S)
        self.cluster.processes[name].send_signal(signal.SIGCONT)

    def inject_power_loss(self, _name):
        names = list(self.cluster.list_nodes("replica"))
        disks = [self.disks[name] for name in names if name in self.disks]
        for disk in disks:
            disk.cut_power()
        with self.stop_replicas(*names, outage_s=0):
            for disk in disks:
                disk.restore_power()

    def inject_damage(self, name):
        """Damage the newest and a random segment and result block of the running replica."""
        *older, newest = self.list_segments(name)
        for path in (newest, self.rng.choice(older)):
            self.flip_random_bit(path)
        [path] = self.list_files(name, "results")
        self.flip_random_bit(path)
        flip_bit(path, path.stat().st_size - RESULT_BLOCK_BYTES)

    def inject_crossed_damage(self, _name):
        """Damage another block of the same old segment in every copy."""
        names = self.list_copies()
        sizes = [{(p.name, p.stat().st_size) for p in self.list_segments(n)[:-3]} for n in names]
        file_name, size = max(set.intersection(*sizes), key=lambda pair: pair[1])
        with self.stop_replicas(*names, outage_s=0):
            for index, name in enumerate(names):
                [path] = self.list_files(name, f"statements/{file_name}")
                flip_bit(path, size * index // len(names))

    def inject_deletion(self, name):
        with self.stop_replicas(name):
            for path in self.list_segments(name)[::-2] + self.list_files(name, "results"):
                path.unlink()

    def inject_snapshot_loss(self, name):
        with self.stop_replicas(name):
            # A snapshot that had just begun at the kill has an empty file.
            paths = [p for p in self.list_files(name, "snapshots/*.state") if p.stat().st_size]
            if not paths:
                raise SetupError(f"{name} has no snapshot")
            for path in paths:
                self.flip_random_bit(path)

    def inject_wipe(self, name):
        with self.stop_replicas(name):
            shutil.rmtree(get_replica_directory(self.cluster, name).parent)

    def inject_wipe_beside_outage(self, name):
        """Wipe the replica that has indexed alone, while the other copies are still down."""
        with self.stop_replicas(*(other for other in self.list_copies() if other != name)):
            time.sleep(OUTAGE_S)
            self.inject_wipe(name)

    def inject_loss_after_base(self, name):
        """Delete the statements that only `name` has, which the lanes must still cover."""
        with self.stop_replicas(*(other for other in self.list_copies() if other != name)):
            time.sleep(OUTAGE_S)
            with self.stop_replicas(name, outage_s=0):
                shutil.rmtree(get_replica_directory(self.cluster, name) / "statements")

    def inject_replacement(self, name):
        cluster, host = self.cluster, self.cluster.allocate_host()
        cluster.stop_node(name)
        self.disks.pop(name, None)
        del cluster.machine_directories[name]
        addresses = ("--address", f"{host}:27400", "--metrics-address", f"{host}:27940")
        command = cluster.spawn_command("node", "replace", name, *addresses)
        wait_until(lambda: cluster.copy_cluster_file() or command.poll() is not None, 60, 0.5)
        if command.poll() != 0:
            raise SetupError(f"`node replace` has exit_code={command.poll()}")
        cluster.install_node(name)
        cluster.copy_cluster_file()
        cluster.start_node(name)

    def inject_removal(self, name):
        """Add a replica with statements, and remove `name` without waiting for it."""
        cluster, host = self.cluster, self.cluster.allocate_host()
        region = cluster.list_nodes()[name]["region"]
        new_name = f"replica-{region}-{cluster.host_count}"
        cluster.run_command(
            *("node", "add", new_name, "--region", region, "--roles", "replica", "--statements"),
            *("--address", f"{host}:27400", "--metrics-address", f"{host}:27940"),
        )
        cluster.install_node(new_name)
        cluster.copy_cluster_file()
        cluster.start_node(new_name)
        cluster.run_command("node", "remove", name, timeout_s=180)
        cluster.copy_cluster_file()
        cluster.processes.pop(name).wait(30)
        self.disks.pop(name, None)
        del cluster.machine_directories[name]


FAULT_NAMES = [name.removeprefix("inject_") for name in vars(Faults) if name.startswith("inject_")]


def start_cluster(cluster, options, exit_stack):
    """Return the disk of each replica that has an image."""
    initialize_discarding_cluster(cluster, 3, options.copy_count)
    disks = {}
    for name, node in cluster.list_nodes().items():
        cluster.install_node(name)
        directory = cluster.machine_directories[name] / "nodes" / name
        if options.mounts and "replica" in node["roles"]:
            disks[name] = Disk(cluster.root / f"{name}-disk", has_image=True)
            exit_stack.callback(disks[name].unmount_image)
            shutil.rmtree(directory)
            directory.symlink_to(disks[name].data_directory.parent)
            cluster.copy_credentials([name])
            os.sync()
        shutil.move(cluster.operator_directory / "nodes" / name / "data", directory / "data")
        cluster.start_node(name)
    exit_stack.callback(cluster.stop_cluster)
    cluster.wait_until_ready()
    return disks


def wait_for_base(cluster):
    """Return whether each replica gets a base from after this call."""
    start_s = time.monotonic()

    def has_base(name):
        elapsed_s = time.monotonic() - start_s
        lags_s = cluster.fetch_metric(name, "lanecast_base_snapshot_lag_seconds")
        return lags_s and lags_s[0] < elapsed_s

    names = cluster.list_nodes("replica")
    return wait_until(lambda: all(map(has_base, names)), RECOVERY_TIMEOUT_S, 0.3)


def check_recovery(cluster, load, rng, requires_trim):
    if not wait_until(lambda: cluster.get_status().get("is_ready"), RECOVERY_TIMEOUT_S, 0.3):
        raise ViolationError(f"not ready: {cluster.run_command('status', check=False).output}")
    if not wait_for_base(cluster) or (requires_trim and not wait_for_trim(cluster)):
        raise ViolationError(f"no trim: {cluster.run_command('status', check=False).output}")
    for name in cluster.list_nodes("replica"):
        load.check_replica(name, rng.sample(ACCOUNTS, 2), result_stride=100)
    load.raise_errors()


def inject_faults(cluster, options, exit_stack):
    rng = random.Random(options.seed)
    faults = Faults(cluster, rng, start_cluster(cluster, options, exit_stack))
    load = Load(cluster, options.seed)
    load.start_threads()
    check_recovery(cluster, load, rng, requires_trim=True)
    for index, fault in enumerate([] if options.control else options.faults.split(",")):
        name, start_s = faults.list_copies()[index % options.copy_count], time.monotonic()
        print(f"{fault} on {name} at position={load.end}", end="", flush=True)
        getattr(faults, f"inject_{fault}")(name)
        check_recovery(cluster, load, rng, options.trim_each)
        print(f": recovered after {time.monotonic() - start_s:.0f} s", flush=True)
    load.stop_threads()
    check_recovery(cluster, load, rng, requires_trim=True)
    for name in cluster.list_nodes("replica"):
        load.check_replica(name)
    return (
        f"{len(load.postings)} results and their statements are on every replica;"
        f" read_count={load.read_count} timeout_count={load.timeout_count}"
    )


def run_faults(cluster, _is_control):
    parser = argparse.ArgumentParser()
    parser.add_argument("--control", action="store_true")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--copy-count", type=int, choices=(2, 3), default=2)
    parser.add_argument("--faults", default=",".join(FAULT_NAMES))
    parser.add_argument("--mounts", action="store_true")
    parser.add_argument("--trim-each", action="store_true")
    with contextlib.ExitStack() as exit_stack:
        try:
            return False, inject_faults(cluster, parser.parse_args(sys.argv[2:]), exit_stack)
        except ViolationError as error:
            for name in cluster.list_nodes("replica"):
                print(f"\n{name}:\n{cluster.read_log(name)[-3000:]}")
            return True, " ".join(str(error).split())


run_scenario(run_faults)

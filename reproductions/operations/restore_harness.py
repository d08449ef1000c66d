"""The steps of a restore, each on its node's own machine directory."""

import json
import shutil

from harness import SetupError, build_transfer, copy_atomically, wait_until


def get_data_directory(cluster, name):
    return cluster.machine_directories[name] / "nodes" / name / "data"


def empty_data_directories(cluster, names):
    for name in names:
        shutil.rmtree(get_data_directory(cluster, name))
        get_data_directory(cluster, name).mkdir()


def start_nodes(cluster, names):
    for name in names:
        cluster.start_node(name)


def kill_nodes(cluster, names=None):
    for name in list(cluster.processes if names is None else names):
        cluster.stop_node(name)


def start_archiving_cluster(cluster):
    """Return the archive's directory, once it has the three positions that open the accounts."""
    archive = cluster.root / "archive"
    cluster.initialize_cluster("--history", "archive", "--archive-url", archive, http_count=0)
    cluster.start_cluster()
    cluster.open_accounts()
    wait_until_archived(cluster, 3)
    return archive


def parse_rows(completed):
    return [json.loads(line) for line in completed.stdout.splitlines() if line.startswith("{")]


def submit_transfers(cluster, prefix, count, *options):
    rows = [build_transfer(f"{prefix}-{index}") for index in range(count)]
    return parse_rows(cluster.submit_rows("bank-1", rows, *options))


def get_archived_position(cluster):
    """Return None if `lanecast verify` fails."""
    completed = cluster.run_command("verify", "--format", "jsonl", check=False)
    return parse_rows(completed)[0]["position"] if completed.returncode == 0 else None


def wait_until_archived(cluster, position):
    if not wait_until(lambda: (get_archived_position(cluster) or 0) >= position, 30):
        raise SetupError(f"the archive does not reach position={position}")


def run_step(cluster, step, name, *options, check=True):
    cluster_file = cluster.machine_directories[name] / "cluster.toml"
    arguments = ("restore", step, name, "--cluster", cluster_file, *options)
    return cluster.run_command(*arguments, check=check)


def plan_restore(cluster, lane_names, names, *options):
    """Inspect `lane_names`, plan, and copy the manifest and the cluster file to `names`."""
    directory = cluster.operator_directory / "restore"
    for name in lane_names:
        run_step(cluster, "inspect", name, *options)
        inventory = cluster.machine_directories[name] / "restore" / f"{name}.inventory"
        copy_atomically(inventory, directory / inventory.name)
    cluster.run_command("restore", "plan", *options)
    cluster.copy_cluster_file(names)
    for name in names:
        target = cluster.machine_directories[name] / "restore" / "manifest"
        copy_atomically(directory / "manifest", target)

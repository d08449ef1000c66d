"""A member's log stalls, or it copies IDs, while the others commit a horizon and purge.

Every other disk is then lost, and the lanes are recovered from that member. No old ID may be
ordered again. Needs root for the image of the log.

Usage: recovery_from_index_beside_stalled_log.py BINARY [--copy-s SECONDS]
With --copy-s, the member is wiped instead, and killed that long after its start.
"""

import re
import shutil
import subprocess
import sys
import time
import uuid
from collections import Counter
from pathlib import Path

from harness import SetupError, build_transfer, run_scenario, wait_until
from statement_harness import initialize_discarding_cluster, open_client, wait_for_trim

import lanecast

sys.path.append(str(Path(__file__).resolve().parents[2]))
from audit.faults.disk import Disk

COPY_S = float(sys.argv[-1]) if "--copy-s" in sys.argv else None
# A memtable is flushed after 10 s.
PURGE_S = 13
TRANSFER = lanecast.Transfer(debit=10, credit=11, amount=1)
POSTINGS = [
    lanecast.Posting(str(uuid.UUID(int=(17 * 10**11) << 80 | 7 << 76 | 2 << 62 | n)), TRANSFER)
    for n in range(5000)
]


def get_data_directory(cluster, name):
    return cluster.machine_directories[name] / "nodes" / name / "data"


def recover_lanes(cluster, name):
    """Return the last output, if the command refuses."""
    path, outputs = cluster.machine_directories[name] / "cluster.toml", []
    shutil.copytree(cluster.operator_directory / "clients", path.with_name("clients"))
    arguments = ("lane", "recover", name, "--cluster", path)

    def find_flag():
        outputs.append(cluster.run_command(*arguments, check=False).output)
        return re.search(r"--accept-loss-after-round \d+", outputs[-1])

    if not wait_until(find_flag, 10, 0.5):
        return outputs[-1]
    command = cluster.spawn_command(*arguments, *find_flag()[0].split())
    while command.poll() is None:
        shutil.copy(path, cluster.cluster_file)
        cluster.copy_cluster_file(set(cluster.machine_directories) - {name})
        time.sleep(0.3)
    shutil.copy(path, cluster.cluster_file)
    return command.stdout.read() if command.returncode else None


def check_recovery(cluster, disk):
    initialize_discarding_cluster(cluster, 3, 3)
    cluster.start_cluster()
    cluster.open_accounts()
    (name, *lost_names), replicas = cluster.list_nodes("lane"), cluster.list_nodes("replica")
    directory = get_data_directory(cluster, name)
    if COPY_S is None:
        cluster.stop_node(name)
        shutil.move(directory / "wal", disk.data_directory)
        (directory / "wal").symlink_to(disk.data_directory)
        cluster.start_node(name)
        cluster.wait_until_ready()
    cluster.run_command("set-id-policy", "uuid-v7", 1)
    with open_client(cluster, "bank-1") as bank:
        positions = [outcome.position for outcome in bank.submit_many(POSTINGS)]
    if not wait_for_trim(cluster):
        raise SetupError("the lanes have not trimmed")
    for replica in replicas:
        cluster.stop_node(replica)
    mount_point = disk.data_directory.parent
    if COPY_S is None:
        subprocess.run(["fsfreeze", "--freeze", mount_point], check=True)
    else:
        cluster.stop_node(name)
        shutil.rmtree(directory)
    try:
        time.sleep(1)
        cluster.run_command("expire-ids", "--before", "2024-01-01T00:00:00Z")
        cluster.submit_rows(
            "bank-2", [build_transfer(f"{n}", 2) for n in range(30)], "--timeout", 1
        )
        time.sleep(PURGE_S)
        if COPY_S is not None:
            cluster.start_node(name)
            time.sleep(COPY_S)
        counts = [cluster.fetch_metric(n, "lanecast_id_index_records") for n in (name, *lost_names)]
        cluster.processes[name].kill()
        for lost_name in lost_names:
            cluster.stop_node(lost_name)
    finally:
        if COPY_S is None:
            subprocess.run(["fsfreeze", "--unfreeze", mount_point], check=True)
    cluster.stop_node(name)
    for lost_name in lost_names:
        shutil.rmtree(get_data_directory(cluster, lost_name))
    for other in (*lost_names, *replicas):
        cluster.start_node(other)
    if refusal := recover_lanes(cluster, name):
        return False, f"record_counts={counts}; refused: {' '.join(refusal.split())}"
    cluster.start_node(name)
    wait_until(lambda: cluster.get_status().get("is_ready"), 20)
    with open_client(cluster, "bank-1", timeout_s=10) as bank:
        outcomes = bank.submit_many(POSTINGS)
    pairs = zip(outcomes, positions, strict=True)
    is_bug = any(outcome.position not in (None, position) for outcome, position in pairs)
    return is_bug, f"record_counts={counts}; {Counter(outcome.status for outcome in outcomes)}"


def run_recovery(cluster, _is_control):
    disk = Disk(cluster.root / "log-disk", has_image=COPY_S is None)
    try:
        return check_recovery(cluster, disk)
    finally:
        cluster.stop_cluster()
        disk.unmount_image()


run_scenario(run_recovery)

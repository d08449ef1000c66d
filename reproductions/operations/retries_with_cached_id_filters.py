"""Old IDs are retried while the filters spill to disk, and their cache follows the leaders.

Needs root: each lane node runs in a mount namespace whose /proc/meminfo states a few hundred KiB.
Every retry must get its original position. The control kills no node.
"""

import random
import shutil
import subprocess
import threading
import time
import uuid

from harness import SetupError, run_scenario, set_parent_death_signal
from statement_harness import initialize_discarding_cluster, open_client, submit_until_final

import lanecast

DURATION_S = 130
TRANSFER = lanecast.Transfer(debit=10, credit=11, amount=1)


def start_lane_node(cluster, name, memory_kib):
    directory = cluster.machine_directories[name]
    (directory / "meminfo").write_text(f"MemTotal: {memory_kib} kB\nMemFree: 1 kB\n")
    script = 'mount --bind meminfo /proc/meminfo && exec "$0" node --cluster "$1" --name "$2"'
    arguments = [cluster.binary, directory / "cluster.toml", name]
    with open(directory / "node.log", "ab") as log_file:
        cluster.processes[name] = subprocess.Popen(
            ["unshare", "--mount", "sh", "-c", script, *arguments],
            cwd=directory,
            stdin=subprocess.DEVNULL,
            stdout=log_file,
            stderr=log_file,
            preexec_fn=set_parent_death_signal,
        )


def build_id(rng, hour):
    """Return an opaque ID, or a UUIDv7 of `hour` or, rarely, of an earlier one."""
    hour -= rng.randrange(50) if rng.random() < 0.001 else 0
    bits = (480_000 + hour) * 3_600_000 << 80 | 7 << 76 | 2 << 62 | rng.getrandbits(62)
    return str(uuid.UUID(int=bits)) if hour > 8 else f"{rng.getrandbits(80):x}"


def run_retries(cluster, is_control):
    initialize_discarding_cluster(cluster, 3, 3)
    cluster.start_cluster()
    cluster.open_accounts()
    names, rng = list(cluster.list_nodes("lane")), random.Random(0)
    for name in names:
        cluster.stop_node(name)
        start_lane_node(cluster, name, 256)
    start_s, ids, positions, errors, retry_counts = time.monotonic(), [], {}, [], []

    def submit_batches(rng):
        with open_client(cluster, "bank-1") as bank:
            while (elapsed_s := time.monotonic() - start_s) < DURATION_S:
                old_ids = set(rng.sample(ids, min(len(ids), 1000)))
                new_ids = [build_id(rng, int(elapsed_s / 20) * 3) for _ in range(1000)]
                postings = [lanecast.Posting(id, TRANSFER) for id in [*new_ids, *old_ids]]
                for _, outcome in submit_until_final(bank, postings):
                    position = positions.setdefault(outcome.transaction_id, outcome.position)
                    if position != outcome.position:
                        errors.append(f"{outcome} was at {position=}")
                ids.extend(new_ids)
                retry_counts.append(len(old_ids))
                time.sleep(0.1)

    thread = threading.Thread(target=submit_batches, args=[random.Random(1)], daemon=True)
    thread.start()
    covered_count = 0
    for index in range(9):
        time.sleep(12)
        for name in names:
            counts = cluster.fetch_metric(name, "lanecast_id_index_covered_records")
            covered_count = max([covered_count, *counts])
        if not is_control:
            name = names[index % 3]
            cluster.stop_node(name)
            if index == 6:
                shutil.rmtree(cluster.machine_directories[name] / "nodes" / name / "data")
            start_lane_node(cluster, name, rng.choice((64, 256, 1024)))
            cluster.wait_until_ready()
    thread.join()
    with open_client(cluster, "bank-1") as bank:
        [balance] = bank.fetch_balances([11])
    if errors or balance.balance != len(ids):
        return True, f"{len(ids)} IDs have paid {balance.balance}: {errors[:1]}"
    if covered_count == 0:
        raise SetupError("no filter was spilled")
    return False, f"{sum(retry_counts)} retries of {len(ids)} IDs; {covered_count=}"


run_scenario(run_retries)

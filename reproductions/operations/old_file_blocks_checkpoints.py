"""A member that was moved out of one lane under load, and keeps the old cluster file, stops the
checkpoints and trimming of its whole node.

With --control, that node gets the new file too.
"""

import json
import subprocess
import threading
import time

from harness import build_transfer, run_scenario, start_trimming_cluster, wait_until

OLD_NODE = "lane-west-1"
# The ID index is flushed within 10 s, so a node stores a checkpoint in each period of this length.
OBSERVATION_S = 13


def run_test(cluster, is_control):
    start_trimming_cluster(cluster, 1, lane_count=3)
    cluster.run_command(
        "node",
        "add",
        "spare",
        "--region",
        "west",
        "--roles",
        "lane",
        "--address",
        f"{cluster.allocate_host()}:27400",
    )
    cluster.copy_cluster_file()
    cluster.install_node("spare")
    cluster.start_node("spare")
    cluster.run_command("node", "wait")
    submitter = cluster.spawn_command(
        "submit",
        "--client",
        "bank-1",
        "--format",
        "jsonl",
        "--unordered",
        stdin=subprocess.PIPE,
        stdout=subprocess.DEVNULL,
    )
    stop_event = threading.Event()

    def submit_transfers():
        while not stop_event.wait(0.001):
            print(
                json.dumps(build_transfer(f"payment-{time.monotonic_ns()}")),
                file=submitter.stdin,
                flush=True,
            )

    thread = threading.Thread(target=submit_transfers, daemon=True)
    thread.start()
    time.sleep(2)
    cluster.run_command(
        "lane", "move", "--from", OLD_NODE, "--to", "spare", "--lanes", 0, "--no-wait"
    )
    cluster.copy_cluster_file(
        [name for name in cluster.machine_directories if is_control or name != OLD_NODE]
    )
    print(cluster.run_command("lane", "wait", "--timeout", 20).output)
    manifest_path = (
        cluster.machine_directories[OLD_NODE] / "nodes" / OLD_NODE / "data" / "wal" / "manifest"
    )
    time.sleep(OBSERVATION_S)
    write_time_ns = manifest_path.stat().st_mtime_ns
    has_checkpoint = wait_until(
        lambda: manifest_path.stat().st_mtime_ns != write_time_ns, OBSERVATION_S
    )
    stop_event.set()
    thread.join()
    return (
        not has_checkpoint,
        (
            f"{OLD_NODE} has_checkpoint={has_checkpoint} from {OBSERVATION_S} to"
            f" {2 * OBSERVATION_S} s after the move"
        ),
    )


run_scenario(run_test)

"""A node misses a `node replace`, and returns empty with its old cluster file. Another crashes.

With --move, it misses a move to a new node and keeps its disk.
The control gives it the current file.
"""

import shutil
import sys
import time

from harness import build_transfer, run_scenario


def return_with_old_file(cluster, is_control):
    cluster.initialize_cluster("--failure-timeout-ms", 200)
    cluster.start_cluster()
    cluster.open_accounts()
    name, old_text, host = (
        "lane-central-1",
        cluster.cluster_file.read_text(),
        cluster.allocate_host(),
    )
    flags = ("--address", f"{host}:27400", "--metrics-address", f"{host}:27940")
    if "--move" not in sys.argv:
        cluster.stop_node("lane-east-1")
        process = cluster.spawn_command("node", "replace", "lane-east-1", *flags, "--timeout", 30)
        while process.poll() is None:
            cluster.copy_cluster_file()
            time.sleep(0.2)
        cluster.install_node("lane-east-1")
        cluster.start_node("lane-east-1")
        cluster.wait_until_ready()
        cluster.stop_node(name)
        shutil.rmtree(cluster.machine_directories[name] / "nodes" / name / "data")
    else:
        cluster.stop_node(name)
        cluster.run_command(
            "node",
            "add",
            "lane-east-2",
            "--region",
            "east",
            "--roles",
            "lane,gateway,aggregator",
            *flags,
        )
        cluster.install_node("lane-east-2")
        cluster.start_node("lane-east-2")
        cluster.copy_cluster_file()
        time.sleep(2)
        cluster.run_command(
            "lane", "move", "--from", "lane-east-1", "--to", "lane-east-2", "--no-wait"
        )
        cluster.copy_cluster_file()
        time.sleep(8)
    if not is_control:
        (cluster.machine_directories[name] / "cluster.toml").write_text(old_text)
    cluster.start_node(name)
    time.sleep(20)
    is_ready = cluster.get_status()["is_ready"]
    cluster.stop_node("lane-west-1")
    payment = cluster.submit_rows("bank-1", [build_transfer("pay")], "--timeout", 15)
    cluster.copy_cluster_file()
    retry = cluster.submit_rows("bank-1", [build_transfer("pay")], "--timeout", 15)
    return payment.returncode != 0, (
        f"is_ready={is_ready} after 20 s; after one crash: {payment.stdout.strip()};"
        f" with the current file: {retry.stdout.strip()}"
    )


run_scenario(return_with_old_file)

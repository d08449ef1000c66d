"""A node that was about to restart itself, here for a full disk, lost SIGTERM and kept running.

The control leaves the disk with free space.
"""

import os
import subprocess
import sys

from harness import run_scenario, wait_until

NODE = "replica-west-1"


def run_test(cluster, is_control):
    cluster.initialize_cluster()
    cluster.start_cluster()
    cluster.stop_node(NODE)
    # The disk of the replica's own files, which it opens after the node's roles have started.
    path = cluster.machine_directories[NODE] / "nodes" / NODE / "data" / "replica"
    inode_count = 1000 if is_control else 1
    subprocess.run(
        ["mount", "-t", "tmpfs", "-o", f"nr_inodes={inode_count}", "tmpfs", path], check=True
    )
    try:
        process = cluster.start_node(NODE)
        if is_control:
            cluster.wait_until_ready()
        elif not wait_until(lambda: "restarting this process" in cluster.read_log(NODE), 20, 0.01):
            raise TimeoutError(f"the node has not restarted: {cluster.read_log(NODE)[-1000:]}")
        process.terminate()
        try:
            return False, f"exit_code={process.wait(10)}"
        except subprocess.TimeoutExpired:
            return True, "the node still runs 10 s after SIGTERM"
    finally:
        subprocess.run(["umount", "--lazy", path], check=True)


if "HAS_MOUNT_NAMESPACE" not in os.environ:
    os.environ["HAS_MOUNT_NAMESPACE"] = "1"
    os.execvp("unshare", ["unshare", "-m", sys.executable, "-B", *sys.argv])
run_scenario(run_test)

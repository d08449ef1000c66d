"""A node that was about to restart itself, here for a full disk, lost SIGTERM and kept running.

The control leaves the disk with free space.
"""

import os
import subprocess
import sys
import time

from harness import run_scenario

NODE = "replica-west-1"


def run_test(cluster, is_control):
    cluster.initialize_cluster()
    cluster.install_node(NODE)
    path = cluster.machine_directories[NODE] / "volume"
    path.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1m", "tmpfs", path], check=True)
    try:
        (path / "data").mkdir()
        (path / "filler").write_bytes(bytes(0 if is_control else 1 << 20))
        process = cluster.start_node(NODE, "--data-directory", path / "data")
        line = "node started" if is_control else "restarting this process"
        deadline = time.monotonic() + 30
        while line not in cluster.read_log(NODE):
            if time.monotonic() > deadline:
                raise TimeoutError(f"the log lacks {line!r}: {cluster.read_log(NODE)}")
            time.sleep(0.01)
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

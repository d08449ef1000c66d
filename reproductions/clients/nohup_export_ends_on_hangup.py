"""`nohup lanecast export` ends on SIGHUP, although the signal is ignored. The control sends no
signal.
"""

import signal
import subprocess
import time

from harness import Cluster, SetupError, run_scenario, set_parent_death_signal, wait_until


def run_export(binary, is_control):
    with Cluster(binary) as cluster:
        cluster.start_all()
        cluster.open_accounts(1, 2, 1, 1000)
        output_file = cluster.root / "order.csv"
        # Paused replicas keep this small export running until the signal is sent.
        for name in cluster.list_names("replica"):
            cluster.signal_node(name, signal.SIGSTOP)
        process = subprocess.Popen(
            ["nohup", cluster.binary, "export", "--output", output_file],
            env=cluster.build_environment(),
            stdin=subprocess.DEVNULL,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.PIPE,
            text=True,
            preexec_fn=set_parent_death_signal,
        )
        if not wait_until(lambda: any(cluster.root.glob(".lanecast-export-*")), 10):
            raise SetupError("the export has not started")
        time.sleep(1)
        if not is_control:
            process.send_signal(signal.SIGHUP)
        time.sleep(0.5)
        for name in cluster.list_names("replica"):
            cluster.signal_node(name, signal.SIGCONT)
        message = process.communicate(timeout=40)[1].strip()
        return not output_file.exists(), f"exit_code={process.returncode}: {message}"


run_scenario(run_export)

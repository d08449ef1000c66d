"""The Java example merges non-ASCII IDs in the C locale, and an expired ID blocks its `recover`.

The control uses a UTF-8 locale, and expires no ID.
"""

import json
import os
import subprocess
from pathlib import Path

from harness import Cluster, run_scenario

EXAMPLE_DIRECTORY = Path(__file__).resolve().parents[2] / "examples/java"
OLD_ID = "017f22e2-79b0-7cc3-98c4-dc0c0c07398f"


def check_example(binary, is_control):
    with Cluster(binary, lane_count=3) as cluster:
        cluster.start_all()
        cluster.open_accounts(1, 2, 1, 1000)
        classes = cluster.root / "classes"
        subprocess.run(["javac", "-d", classes, *EXAMPLE_DIRECTORY.glob("*.java")], check=True)

        def run_bank(*arguments, options=()):
            command = ["java", *options, "-cp", classes, "Bank", f"https://{cluster.host}:23100"]
            command += [cluster.directory / "clients/bank-1", cluster.root / "state", *arguments]
            environment = {**os.environ, "LC_ALL": "C.UTF-8" if is_control else "C"}
            return subprocess.run(command, env=environment, capture_output=True).stdout.decode()

        output = "".join(run_bank("pay", name, "1", "2", "1") for name in ("müller", "möller"))
        posted_count = output.count("posted")
        balance = json.loads(cluster.run_checked("balance", 2, "--format", "jsonl"))["balance"]
        for transaction_id in (OLD_ID, "invoice"):
            run_bank("pay", transaction_id, "1", "2", "1", options=["-Dcrash=before-submit"])
        if not is_control:
            cluster.run_checked("set-id-policy", "uuid-v7", 1)
            cluster.run_checked("expire-ids", "--before", "2025-01-01T00:00:00Z")
        is_recovered = "invoice at position" in run_bank("recover")
        return (
            posted_count != balance or not is_recovered,
            f"{posted_count=}, {balance=}, {is_recovered=}",
        )


run_scenario(check_example)

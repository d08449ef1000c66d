"""`export --output /dev/stdout > FILE 2>&1` overwrites its first row, and exits with 0.

The control leaves out `--output`.
"""

import subprocess

from harness import Cluster, build_transfer, run_scenario


def export_to_shared_descriptor(binary, is_control):
    with Cluster(binary, lane_count=3) as cluster:
        cluster.start_all()
        cluster.open_accounts(1, 2, 1, 1000)
        cluster.submit_rows("bank-1", [build_transfer(f"pay-{n}", 1, 2, 1) for n in range(3)])
        arguments = ["export", "--from", 1, "--format", "jsonl"]
        expected = cluster.run_checked(*arguments).splitlines()
        arguments += [] if is_control else ["--output", "/dev/stdout"]
        path = cluster.root / "order.jsonl"
        with open(path, "w") as file:
            exit_code = cluster.spawn_command(
                *arguments, stdout=file, stderr=subprocess.STDOUT
            ).wait()
        lines = path.read_text().splitlines()
        missing_count = sum(line not in lines for line in expected)
        return (
            exit_code == 0 and missing_count > 0,
            (
                f"exit_code={exit_code} missing_count={missing_count} of {len(expected)} rows;"
                f" the file starts with {[line[:60] for line in lines[:2]]}"
            ),
        )


run_scenario(export_to_shared_descriptor)

"""An archive of 0.3.0 with a horizon gets segments with policies, a checkpoint and a prune.

After each restore, every retry must get its original position, or `too_old` exactly where a
horizon applies. 0.3.0 must refuse the new segments.

Usage: archive_restores_id_policies.py BINARY RELEASED_BINARY
"""

import json
import shutil
import sys
import time
import uuid

from harness import build_transfer, run_scenario

YEAR_MS = 365 * 86_400_000
BANKS, YEARS = (1, 2, 3), (2020, 2022, 2024)


def submit_ids(cluster, batch):
    """Return the status and the position of each bank's ID of each year."""
    answers = {}
    for bank in BANKS:
        bits = [(year - 1970) * YEAR_MS + YEAR_MS // 2 << 80 | 7 << 76 | 2 << 62 for year in YEARS]
        rows = [build_transfer(str(uuid.UUID(int=value | batch)), bank) for value in bits]
        lines = cluster.submit_rows(f"bank-{bank}", rows, "--unordered").stdout.splitlines()
        for year, answer in zip(YEARS, map(json.loads, lines), strict=True):
            answers[batch, bank, year] = (answer["status"], answer["position"])
    return answers


def run_restores(cluster, _is_control):
    binary, cluster.binary = cluster.binary, sys.argv[2]
    url = cluster.root / "archive"
    cluster.initialize_cluster("--history", "archive", "--archive-url", url, http_count=0)
    names, errors = list(cluster.list_nodes()), []

    def restart_nodes(*restore_arguments):
        time.sleep(3)
        for name in list(cluster.processes):
            cluster.stop_node(name)
        if restore_arguments:
            for name in names:
                shutil.rmtree(cluster.operator_directory / "nodes" / name / "data")
            cluster.run_command("restore", "--from-archive", *restore_arguments)
        for name in names:
            cluster.start_node(name)
        cluster.wait_until_ready()

    def check_retries(step, horizon_years):
        for batch in {key[0] for key in answers}:
            for key, actual in submit_ids(cluster, batch).items():
                is_expired = key[2] < horizon_years[key[1] - 1]
                if actual != (("too_old", None) if is_expired else ("duplicate", answers[key][1])):
                    errors.append(f"after {step}, {key} has {actual}")

    cluster.machine_directories = dict.fromkeys(names, cluster.operator_directory)
    restart_nodes()
    cluster.open_accounts()
    answers = submit_ids(cluster, 0)
    cluster.run_command("expire-ids", "--before", "2021-01-01T00:00:00Z")
    answers |= submit_ids(cluster, 1)
    early_answers = dict(answers)
    cluster.binary = binary
    restart_nodes()
    cluster.run_command("archive", "checkpoint")
    cluster.run_command("set-id-policy", "uuid-v7", 3, 1)
    answers |= submit_ids(cluster, 2)
    cluster.run_command("expire-ids", "--before", "2023-01-01T00:00:00Z")
    answers |= submit_ids(cluster, 3)
    check_retries("the expiry", (2023, 2021, 2023))
    restart_nodes("--new-epoch")
    check_retries("a restore", (2023, 2021, 2023))
    cluster.binary = sys.argv[2]
    refusal = cluster.run_command("verify", check=False)
    cluster.binary = binary
    if refusal.returncode == 0:
        errors.append("0.3.0 has verified the archive")

    answers = early_answers
    last_position = max(position or 0 for _, position in answers.values())
    restart_nodes("--new-epoch", "--to-position", last_position)
    check_retries("a restore before the policies", (2021, 2021, 2021))
    cluster.run_command("set-id-policy", "uuid-v7", 2)
    answers |= submit_ids(cluster, 4)
    cluster.run_command("expire-ids", "--before", "2023-01-01T00:00:00Z")
    answers |= submit_ids(cluster, 5)
    time.sleep(3)
    cluster.run_command("archive", "checkpoint")
    cluster.run_command("archive", "prune", "--before", 10**9)
    restart_nodes("--new-epoch")
    check_retries("a prune and a restore", (2021, 2023, 2021))
    cluster.run_command("verify")
    return bool(errors), f"{errors[:5]}; 0.3.0: {' '.join(refusal.output.split())}"


run_scenario(run_restores)

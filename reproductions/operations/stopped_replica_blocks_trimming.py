"""Three replicas get `statements = true` after a trim, while a fourth is stopped.

The lanes must still trim. The control leaves the fourth replica running.
"""

import re
import signal
import time

from harness import SetupError, build_transfer, list_first_indexes, run_scenario, wait_until


def submit_transfers(cluster, prefix):
    cluster.submit_rows("bank-1", [build_transfer(f"{prefix}-{index}") for index in range(50)])


def list_commit_indexes(cluster):
    output = cluster.run_command("status", "--lanes", check=False).stdout
    if indexes := [int(index) for index in re.findall(r" \d+\.\.(\d+) ", output)]:
        return indexes
    raise SetupError(f"status lists no lane: {output}")


def wait_for_trim(cluster, indexes, timeout_s):
    def is_trimmed():
        pairs = zip(list_first_indexes(cluster), indexes, strict=False)
        return sum(first > index for first, index in pairs) == len(indexes)

    return bool(wait_until(is_trimmed, timeout_s, 1))


def enable_statements(cluster, names):
    text = re.sub(r"(?m)^revision = \d+\n", "", cluster.cluster_file.read_text())
    for name in names:
        text = text.replace(f'name = "{name}"\n', f'name = "{name}"\nstatements = true\n')
    cluster.cluster_file.write_text(re.sub(r"(?m)^cluster_id", "revision = 1\ncluster_id", text))
    cluster.copy_cluster_file()
    for name in names:
        cluster.stop_node(name, signal.SIGTERM)
        cluster.start_node(name)
        time.sleep(1)


def stop_replica(cluster, is_control):
    cluster.initialize_cluster(
        *("--history", "discard", "--log-retention-s", 0.5, "--snapshot-interval-s", 2),
        *("--checkpoint-interval-s", 0.5, "--round-ms", 4, "--failure-timeout-ms", 400),
        http_count=0,
        replica_count=4,
    )
    text = cluster.cluster_file.read_text().replace("statements = true\n", "")
    cluster.cluster_file.write_text(re.sub(r"idle_tick_ms = \d+", "idle_tick_ms = 1", text))
    cluster.start_cluster()
    cluster.open_accounts()
    submit_transfers(cluster, "early")
    if not wait_for_trim(cluster, list_commit_indexes(cluster), 150):
        raise SetupError("the healthy cluster has not trimmed")
    *names, stopped_name = cluster.list_nodes("replica")
    if not is_control:
        cluster.stop_node(stopped_name, signal.SIGTERM)
    enable_statements(cluster, names)
    submit_transfers(cluster, "late")
    indexes = list_commit_indexes(cluster)
    if wait_for_trim(cluster, indexes, 50):
        return False, "the lanes have trimmed"
    cluster.start_node(stopped_name)
    is_trimmed = wait_for_trim(cluster, indexes, 80)
    return True, f"no trim in 50 s; after the start of {stopped_name}, {is_trimmed=}"


run_scenario(stop_replica)

"""The lanes trim while full replicas are down, and apply-only ones with statements are wiped.

Each replica must end with all results and statements. With an archive, the lanes must not trim
without a full replica, and a subscription must yield every position. The control stops nothing.

Usage: apply_only_replicas_fail_while_lanes_trim.py BINARY [--control] [--archive]
"""

import re
import shutil
import sys

from harness import run_scenario
from statement_harness import (
    Load,
    ViolationError,
    get_replica_directory,
    initialize_discarding_cluster,
    open_client,
    wait_for_trim,
)

HAS_ARCHIVE = "--archive" in sys.argv
BLOCKED_TRIM_S = 15


def start_cluster(cluster):
    """Return the full replicas, and the apply-only ones, which keep the statements."""
    initialize_discarding_cluster(cluster, 6, 6)
    text = cluster.cluster_file.read_text().replace("statements = true\n", "")
    text = re.sub(r'(name = "replica-.*-2"\n)', r"\1apply_only = true\nstatements = true\n", text)
    if HAS_ARCHIVE:
        url = cluster.root / "archive"
        text = text.replace('history = "discard"', f'history = "archive"\narchive_url = "{url}"')
    cluster.cluster_file.write_text(text)
    cluster.start_cluster()
    names = cluster.list_nodes("replica")
    return [[name for name in names if name.endswith(suffix)] for suffix in ("-1", "-2")]


def wipe_replica(cluster, name):
    cluster.stop_node(name)
    shutil.rmtree(get_replica_directory(cluster, name).parent)
    cluster.start_node(name)


def check_faults(cluster, is_control):
    full_names, apply_only_names = start_cluster(cluster)
    load = Load(cluster, 0)
    load.start_threads()
    if not wait_for_trim(cluster):
        raise ViolationError("the healthy cluster has not trimmed")
    if not is_control:
        for name in full_names:
            cluster.stop_node(name)
        if HAS_ARCHIVE and wait_for_trim(cluster, BLOCKED_TRIM_S):
            raise ViolationError("the lanes have trimmed without a full replica")
        for name in apply_only_names:
            wipe_replica(cluster, name)
            load.check_replica(name, [100, 139], result_stride=100)
        if not HAS_ARCHIVE and not wait_for_trim(cluster):
            raise ViolationError("the lanes have not trimmed with apply-only replicas alone")
        for name in full_names:
            cluster.start_node(name)
        wipe_replica(cluster, full_names[0])
    if not wait_for_trim(cluster):
        raise ViolationError("the lanes have not trimmed after the faults")
    load.stop_threads()
    for name in full_names + apply_only_names:
        load.check_replica(name, result_stride=7)
    if HAS_ARCHIVE:
        with open_client(cluster, "bank-1") as bank:
            rows = [(t.position, t.transaction_id, t.result) for t in bank.subscribe(0, load.end)]
        expected = [(o.position, o.transaction_id, o.result) for o in load.postings]
        if [row for row in rows if row[1].startswith("pay-")] != expected:
            raise ViolationError("the subscription differs from the answers")
        cluster.run_command("verify")
    return f"{len(load.postings)} results and their statements; read_count={load.read_count}"


def run_faults(cluster, is_control):
    try:
        return False, check_faults(cluster, is_control)
    except ViolationError as error:
        print(cluster.run_command("status", check=False).output)
        return True, error


run_scenario(run_faults)

"""Region west is off during a cold restore, and then starts with its old disks and cluster file.

Its replica must not append the discarded order to the restored archive. The control leaves it off.
"""

import shutil
import subprocess

from harness import SetupError, run_scenario, wait_until
from restore_harness import (
    get_archived_position,
    get_data_directory,
    kill_nodes,
    parse_rows,
    plan_restore,
    run_step,
    start_archiving_cluster,
    start_nodes,
    submit_transfers,
    wait_until_archived,
)

WEST_NAMES = ["lane-west-1", "replica-west-1"]


def copy_directory(source, target):
    shutil.rmtree(target, ignore_errors=True)
    subprocess.run(["cp", "-a", "--sparse=always", source, target], check=True)


def start_old_region(cluster, is_control):
    archive = start_archiving_cluster(cluster)
    submit_transfers(cluster, "kept", 10)
    wait_until_archived(cluster, 13)
    kill_nodes(cluster)
    names = [name for name in cluster.list_nodes() if name not in WEST_NAMES]
    paths = [archive, *(get_data_directory(cluster, name) for name in names)]
    for path in paths:
        copy_directory(path, path.with_suffix(".backup"))
    start_nodes(cluster, cluster.list_nodes())
    cluster.wait_until_ready()
    submit_transfers(cluster, "discarded", 20)
    wait_until_archived(cluster, 33)
    kill_nodes(cluster)

    for path in paths:
        copy_directory(path.with_suffix(".backup"), path)
    plan_restore(cluster, [name for name in names if name.startswith("lane")], names)
    for name in names:
        run_step(cluster, "apply", name)
    start_nodes(cluster, names)
    if len(parse_rows(cluster.run_command("export", "--format", "jsonl"))) != 13:
        raise SetupError("the restored order does not end at position=13")

    if not is_control:
        start_nodes(cluster, WEST_NAMES)
    if wait_until(lambda: get_archived_position(cluster) != 13, 25, 1):
        return True, f"the archive ends at position={get_archived_position(cluster)}; expected 13"
    submit_transfers(cluster, "new", 40)
    is_archived = wait_until(lambda: get_archived_position(cluster) == 53, 30)
    return not is_archived, f"the archive ends at position={get_archived_position(cluster)} of 53"


run_scenario(start_old_region)

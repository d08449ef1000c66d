"""One machine has the credentials of the same node name in another cluster during a restore.

An ID index under their `id-hash-key` would order retries again, so `inspect` and `apply` must both
refuse them. The control has the right credentials throughout.
"""

from harness import run_scenario
from restore_harness import (
    empty_data_directories,
    kill_nodes,
    parse_rows,
    plan_restore,
    run_step,
    start_archiving_cluster,
    start_nodes,
    submit_transfers,
    wait_until_archived,
)

NAME = "lane-east-1"


def restore_with_foreign_credentials(cluster, is_control):
    start_archiving_cluster(cluster)
    submit_transfers(cluster, "payment", 20)
    wait_until_archived(cluster, 23)
    kill_nodes(cluster)
    empty_data_directories(cluster, cluster.list_nodes())
    other_directory = cluster.root / "other"
    cluster.run_command("init", "--dir", other_directory, "--lane-node-count", 3, "--lane-count", 6)
    credentials = ("--credentials", other_directory / "nodes" / NAME / "credentials")

    def is_accepted(step, *options):
        return (
            not is_control
            and not run_step(cluster, step, NAME, *credentials, *options, check=False).returncode
        )

    if is_accepted("inspect", "--from-archive"):
        return True, "`restore inspect` accepts the credentials of another cluster"
    plan_restore(cluster, cluster.list_nodes("lane"), cluster.list_nodes(), "--from-archive")
    if is_accepted("apply"):
        return True, "`restore apply` accepts the credentials of another cluster"
    for name in cluster.list_nodes("lane"):
        run_step(cluster, "apply", name)
    start_nodes(cluster, cluster.list_nodes())
    cluster.wait_until_ready()
    submit_transfers(cluster, "payment", 20)
    row_count = len(parse_rows(cluster.run_command("export", "--format", "jsonl")))
    return row_count != 23, f"the order has {row_count=} after the retries; expected 23"


run_scenario(restore_with_foreign_credentials)

"""Two of three lane nodes are restored from the archive, and acknowledge transactions.

Before the first new segment, one loses its disk and gets the manifest again, while the other is
down and the third is restored late. Those two must not assign the positions again. The control
starts the first node empty.
"""

import time

from harness import SetupError, run_scenario
from restore_harness import (
    empty_data_directories,
    kill_nodes,
    plan_restore,
    run_step,
    start_archiving_cluster,
    start_nodes,
    submit_transfers,
)


def restore_voter_twice(cluster, is_control):
    archive = start_archiving_cluster(cluster)
    kill_nodes(cluster)
    empty_data_directories(cluster, cluster.list_nodes())
    first, second, late = lane_names = list(cluster.list_nodes("lane"))
    replica_names = list(cluster.list_nodes("replica"))
    plan_restore(cluster, lane_names, cluster.list_nodes(), "--from-archive")
    for name in (first, second):
        run_step(cluster, "apply", name)

    # The replicas run, but cannot read the archive's block, as during a long replay.
    (archive / "blocks").rename(cluster.root / "blocks")
    start_nodes(cluster, [first, second, *replica_names])
    answers = submit_transfers(cluster, "first", 10, "--timeout", 10)
    positions = {answer.get("position") for answer in answers} - {None}
    if len(positions) != 10:
        raise SetupError(f"expected 10 acknowledgements: {answers}")
    kill_nodes(cluster)
    empty_data_directories(cluster, [first])
    (cluster.root / "blocks").replace(archive / "blocks")

    run_step(cluster, "apply", late)
    if not is_control:
        run_step(cluster, "apply", first, check=False)
    start_nodes(cluster, [first, late, *replica_names])
    time.sleep(5)
    answers = submit_transfers(cluster, "second", 10, "--timeout", 4)
    reassigned_count = sum(answer.get("position") in positions for answer in answers)
    return reassigned_count > 0, f"{reassigned_count=} of 10 acknowledged positions"


run_scenario(restore_voter_twice)

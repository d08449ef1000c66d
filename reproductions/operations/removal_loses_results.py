"""With `history = "discard"`, `node remove` takes the only intact copy of a block of results.

No read has found the damage in the other copies. The command must have one of them repaired.
The control damages no block.
"""

from harness import run_scenario
from statement_harness import (
    RESULT_BLOCK_BYTES,
    ViolationError,
    flip_bit,
    get_replica_directory,
    start_trimmed_cluster,
)

# The search for a recent position reads no block with an odd index below its own.
BLOCK_INDEX = 3


def remove_replica(cluster, is_control):
    load = start_trimmed_cluster(cluster, 3)
    removed_name, *names = cluster.list_nodes("replica")
    for name in [] if is_control else names:
        path = get_replica_directory(cluster, name) / "results"
        flip_bit(path, BLOCK_INDEX * RESULT_BLOCK_BYTES)
    cluster.run_command("node", "remove", removed_name, "--reduce-redundancy")
    cluster.copy_cluster_file()
    cluster.processes[removed_name].wait(30)
    try:
        for name in names:
            load.check_replica(name)
    except ViolationError as error:
        return True, error
    return False, f"each remaining replica has all {len(load.postings)} results"


run_scenario(remove_replica)

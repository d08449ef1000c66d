"""With `history = "discard"`, each replica in turn loses its file of results, and is ready again.

No client reads a result meanwhile. All results must remain. The control deletes no file.
"""

import signal

from harness import run_scenario
from statement_harness import ViolationError, get_replica_directory, start_trimmed_cluster


def delete_results(cluster, is_control):
    load, names = start_trimmed_cluster(cluster, 3), list(cluster.list_nodes("replica"))
    for name in names:
        cluster.stop_node(name, signal.SIGTERM)
        if not is_control:
            (get_replica_directory(cluster, name) / "results").unlink()
        cluster.start_node(name)
        cluster.wait_until_ready()
    try:
        for name in names:
            load.check_replica(name)
    except ViolationError as error:
        return True, error
    return False, f"each replica has all {len(load.postings)} results"


run_scenario(delete_results)

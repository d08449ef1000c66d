"""`lane move` accepts a move whose target members are all drained. The old leader never transfers
the lane, so four voters remain.

With --control, the new node is not drained.
"""

from harness import run_scenario

OLD_NODE, NEW_NODE = "lane-west-1", "spare"


def run_test(cluster, is_control):
    cluster.initialize_cluster(lane_count=3, http_count=0)
    cluster.start_cluster()
    host = cluster.allocate_host()
    cluster.run_command(
        "node", "add", NEW_NODE, "--region", "west", "--roles", "lane", "--address", f"{host}:27400"
    )
    for name in ["lane-east-1", "lane-central-1"] + ([] if is_control else [NEW_NODE]):
        cluster.run_command("node", "drain", name, "--no-wait")
    cluster.copy_cluster_file()
    cluster.install_node(NEW_NODE)
    cluster.start_node(NEW_NODE)
    for name in ("lane-east-1", "lane-central-1"):
        cluster.run_command("node", "drain", name)
    cluster.run_command("node", "wait")
    move = cluster.run_command(
        "lane", "move", "--from", OLD_NODE, "--to", NEW_NODE, "--no-wait", check=False
    )
    if move.returncode != 0:
        return False, f"the move is refused: {move.output!r}"
    cluster.copy_cluster_file()
    result = cluster.run_command("lane", "wait", "--timeout", 15, check=False)
    return (
        result.returncode != 0,
        f"`lane wait` has exit_code={result.returncode}: {result.output!r}",
    )


run_scenario(run_test)

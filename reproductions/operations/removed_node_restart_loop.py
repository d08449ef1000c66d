"""A removed node exits with 2 when it is started, so the systemd unit restarts it every 2 s without
end.
"""

from harness import run_scenario

NODE = "replica-west-1"


def run_test(cluster, is_control):
    cluster.initialize_cluster()
    cluster.start_cluster()
    if not is_control:
        cluster.stop_node(NODE)
    cluster.run_command("node", "remove", NODE, "--reduce-redundancy")
    cluster.copy_cluster_file()
    if is_control:
        exit_codes = [cluster.processes[NODE].wait(10)]
    else:
        exit_codes = [cluster.start_node(NODE).wait(10) for _ in range(3)]
    return (
        any(exit_codes),
        f"exit_codes={exit_codes}; last log line: {cluster.read_log(NODE).splitlines()[-1]}",
    )


run_scenario(run_test)

"""An edit of `settings.state_machine` in the upgrade itself was accepted, and changed results.

The data of an earlier release has no file `state-machine`, and at revision 0 no adopted cluster
file. The control keeps that file, as after one start of this release.
"""

from harness import Cluster, run_scenario, wait_until

NODE = "lane-east-1"


def edit_state_machine(binary, is_control):
    with Cluster(binary, lane_count=3) as cluster:
        cluster.start_all()
        cluster.open_accounts(1, 2, 1, 0)
        cluster.stop_node(NODE)
        if not is_control:
            (cluster.get_data_directory(NODE) / "state-machine").unlink()
        text = cluster.cluster_file.read_text()
        cluster.cluster_file.write_text(text.replace('"ledger"', '"key-value"'))
        cluster.start_node(NODE)
        path = cluster.get_data_directory(NODE) / "state-machine"

        def is_rebound():
            return path.exists() and b"key-value" in path.read_bytes()

        wait_until(lambda: is_rebound() or cluster.processes[NODE].poll() is not None, 60)
        return is_rebound(), f"is_rebound={is_rebound()}"


run_scenario(edit_state_machine)

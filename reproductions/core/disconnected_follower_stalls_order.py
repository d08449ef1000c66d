"""One member cannot reach the aggregators, and a second one crashes. The two live members commit,
but nothing is acknowledged.

--control omits the cut.
"""

import time

from harness import Cluster, SetupError, build_transfer, run_script


def count_acknowledged(cluster, prefix, timeout_s):
    outcomes = cluster.submit_postings(
        [build_transfer(f"{prefix}-{index}") for index in range(10)], timeout_s=timeout_s
    )
    return sum(outcome["status"] in ("ordered", "duplicate") for outcome in outcomes)


def run_scenario(binary, is_control):
    with Cluster(
        binary,
        ["--gateway-count", "3", "--aggregator-count", "3"],
        extra_node_count=6,
        use_proxy=True,
    ) as cluster:
        disconnected, crashed, _ = cluster.list_nodes("lane")
        cluster.start_nodes()
        cluster.wait_until_ready()
        cluster.open_accounts()
        if not is_control:
            pairs = [(disconnected, aggregator) for aggregator in cluster.list_nodes("aggregator")]
            cluster.proxy.set_blocked_routes(
                [
                    (source, cluster.get_address(destination))
                    for pair in pairs
                    for source, destination in (pair, pair[::-1])
                ]
            )
        time.sleep(3)
        if count_acknowledged(cluster, "before", 10) != 10:
            raise SetupError("the cut alone stops the order")
        cluster.stop_nodes(crashed)
        acknowledged_count = count_acknowledged(cluster, "after", 12)
        print(cluster.run_command("status", "--lanes", check_exit_code=False).stdout)
        return (
            acknowledged_count < 10,
            f"acknowledged_count={acknowledged_count} of 10 within 12 s of the crash of {crashed}",
        )


run_script(run_scenario)

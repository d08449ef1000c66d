"""`init --aggregator-count 1` succeeds without a warning. The crash of that node then stops the
order.

Usage: single_aggregator_stops_delivery.py BINARY [--control]

--control: --aggregator-count 2, and the same crash.
"""

import time

from harness import Cluster, DeliveryMonitor, Probe, run_scenario


def check_crash(binary, is_control):
    with Cluster(
        binary,
        "--lane-count 12 --lane-node-count 3 --replica-count 3 "
        f"--aggregator-count {2 if is_control else 1}",
    ) as cluster:
        probe, monitor = Probe(cluster, "lane-east-1", 1), DeliveryMonitor(cluster)
        time.sleep(3)
        start_time = time.monotonic()
        cluster.kill_node("aggregator-east-1")
        time.sleep(12)
        end_time = time.monotonic()
        gap_s = max(monitor.measure_gaps(start_time, end_time).values())
        return (
            gap_s > 2,
            (
                f"with all lane members running, the delivery gap is {gap_s} s and the"
                f" acknowledgement gap {probe.measure_gap(start_time, end_time)} s, of 12 s"
                f" observed; init warned: {'warn' in cluster.init_output.lower()}"
            ),
        )


run_scenario(check_crash)

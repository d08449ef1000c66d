"""An emptied lane node never votes again while the cluster is loaded, if its round trip to the
leader is about 300 ms or more.

With --control, that round trip is 200 ms. Needs root, nft, gcc and the lanecast Python package.
"""

import os
import threading
import time

from harness import Cluster, run_main

import lanecast

NODE = "lane-west-1"


def run_scenario(binary, is_control):
    one_way_ms = 100 if is_control else 175
    with Cluster(
        binary,
        has_images=False,
        one_way_ms=(15, one_way_ms, one_way_ms),
        lane_count=3,
        failure_timeout_ms=100,
    ) as cluster:
        cluster.start_cluster()
        cluster.become_client("east")
        stop_event = threading.Event()

        def submit_load():
            bank = lanecast.Client(str(cluster.file), "bank-1")
            while not stop_event.is_set():
                bank.submit_many(
                    [
                        lanecast.Posting(
                            os.urandom(8).hex(), lanecast.Transfer(debit=1, credit=2, amount=1)
                        )
                        for _ in range(200)
                    ]
                )

        for _ in range(3):
            threading.Thread(target=submit_load, daemon=True).start()
        time.sleep(2)
        cluster.kill_nodes([NODE])
        cluster.wipe_node(NODE)
        cluster.start_nodes([NODE])
        is_ready = cluster.wait_until_ready(20)
        line = next(
            line
            for line in cluster.run_command("status", "--nodes").stdout.splitlines()
            if line.startswith(NODE)
        )
        stop_event.set()
        print("ready once idle:", cluster.wait_until_ready(10))
        return (
            not is_ready,
            f"with rtt_ms={2 * one_way_ms}, {is_ready=} under load: {' '.join(line.split())}",
        )


run_main(run_scenario)

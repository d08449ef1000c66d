"""A bank that reads within every HTTP limit must be able to pay after one gateway has crashed.

There are 3 gateways and 9 `http` nodes. One gateway is killed. Once a second, the bank sends
8 balance reads and 8 lookups to each `http` node, and meanwhile pays through `submit` and over
HTTP. The gateways' open-file limit allows it only 64 sessions for those reads.
The control sends 2 of each.
"""

import json
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, build_transfer, call_api, run_scenario

HTTP_NODE_COUNT = 9
REGIONS = ["east", "central", "west"]


def pay_during_reads(binary, is_control):
    fleet = [
        (REGIONS[index % 3], ["http"] + ["replica"] * (index < 3))
        for index in range(HTTP_NODE_COUNT)
    ]
    fleet += [(region, ["lane", "gateway", "aggregator"]) for region in REGIONS]
    paths = ["balances?accounts=1", "transactions/none"] * (2 if is_control else 8)
    stop_event = threading.Event()
    with Cluster(binary, lane_count=3, fleet=fleet) as cluster:
        cluster.http_ports = [23100 + index for index in range(HTTP_NODE_COUNT)]
        for node in cluster.nodes:
            prefix = ["prlimit", "--nofile=2048"] if "gateway" in node["roles"] else []
            cluster.start_node(node["name"], prefix)
        cluster.wait_until_ready()
        cluster.open_accounts(1, 2, 1, 10**9)
        cluster.stop_node(cluster.list_names("gateway")[0])

        def read_every_second(index, path):
            connection = cluster.connect_http("bank-1", index)
            while not stop_event.wait(1 - time.monotonic() % 1):
                call_api(connection, path)

        with ThreadPoolExecutor(HTTP_NODE_COUNT * len(paths)) as executor:
            readers = [
                executor.submit(read_every_second, index, path)
                for index in range(HTTP_NODE_COUNT)
                for path in paths
            ]
            try:
                time.sleep(6)
                row = json.dumps(build_transfer("native", 1, 2, 1)) + "\n"
                result = cluster.run_command("submit", "--client", "bank-1", input=row)
                connection = cluster.connect_http("bank-1")
                code, _ = call_api(connection, "transactions", build_transfer("http", 1, 2, 1))
            finally:
                stop_event.set()
            for reader in readers:
                reader.result()
        return (
            result.returncode != 0 or code != 200,
            f"http_code={code} submit_exit_code={result.returncode} {result.stderr.strip()}",
        )


run_scenario(pay_during_reads)

"""The `http` role's own connections must not exhaust its node's open-file limit.

The node has a hard limit of 1,024 files. Up to 300 banks call it one after the other, with at most
4 connections at a time. Every request must succeed.
In the control, one bank makes the same requests. With --lane-node, the role is on a lane node.
"""

import os
import sys
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, build_transfer, call_api, run_scenario, wait_until

BANK_COUNT, OPEN_FILE_LIMIT = 300, 1024
USES_LANE_NODE = "--lane-node" in sys.argv
REGIONS = ["east", "central", "west"]
FLEET = [(region, ["lane", "gateway", "aggregator", "http"]) for region in REGIONS]
FLEET += [(region, ["replica"]) for region in REGIONS]


def call_from_many_banks(binary, is_control):
    fleet = FLEET if USES_LANE_NODE else None
    with Cluster(binary, lane_count=3, bank_count=BANK_COUNT, fleet=fleet) as cluster:
        http_node = cluster.list_names("http")[0]
        for node in cluster.nodes:
            is_limited = node["name"] == http_node
            cluster.start_node(
                node["name"], ["prlimit", f"--nofile={OPEN_FILE_LIMIT}"] * is_limited
            )
        cluster.wait_until_ready()
        banks = range(1, BANK_COUNT + 1)
        opening = {"operation": "open_accounts", "count": 2, "overdraft_limit": 1000}
        cluster.submit_rows(
            "operator",
            [{"transaction_id": f"open-{b}", "first": 2 * b, "owner": b, **opening} for b in banks],
        )
        failures = []

        def call_as_bank(bank):
            if failures:
                return
            account = 2 * bank
            connection = cluster.connect_http(f"bank-{bank}", timeout_s=15)
            try:
                for path, body in [
                    ("transactions", build_transfer("pay", account, account + 1, 1)),
                    ("transactions/pay", None),
                    (f"balances?accounts={account}", None),
                    (f"statement?account={account}", None),
                ]:
                    code, answer = call_api(connection, path, body)
                    if code != 200:
                        failures.append((bank, answer))
            except OSError as error:
                failures.append((bank, error))
            connection.close()

        with ThreadPoolExecutor(4) as executor:
            list(executor.map(call_as_bank, [1] * BANK_COUNT if is_control else banks))
        file_count = len(os.listdir(f"/proc/{cluster.processes[http_node].pid}/fd"))
        process = cluster.processes[http_node]
        wait_until(lambda: process.poll() is not None, 20 * USES_LANE_NODE)
        log_lines = (cluster.root / f"{http_node}.log").read_text().splitlines()
        causes = {line.split(": ")[1][:30] for line in log_lines if "Too many open files" in line}
        return bool(causes or failures), (
            f"exit_code={process.poll()} file_count={file_count} failures={failures[:1]}"
            f" log={sorted(causes)}"
        )


run_scenario(call_from_many_banks)

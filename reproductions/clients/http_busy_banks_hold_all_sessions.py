"""Banks within every documented HTTP limit must not lock another bank's payments out.

The `http` node has OPEN_FILE_LIMIT open files. BANK_COUNT banks each read on 8 connections. One
further bank then pays. The control has 4 times the open files.
"""

import collections
import os
import random
import threading
import time

from harness import Cluster, build_transfer, call_api, run_scenario

OPEN_FILE_LIMIT = int(os.environ.get("OPEN_FILE_LIMIT", 1024))
BANK_COUNT = int(os.environ.get("BANK_COUNT", 12))


def pay_beside_readers(binary, is_control):
    with Cluster(binary, lane_count=3, bank_count=BANK_COUNT + 1) as cluster:
        http_name, limit = cluster.list_names("http")[0], OPEN_FILE_LIMIT * (4 if is_control else 1)
        for node in cluster.nodes:
            prefix = ["prlimit", f"--nofile={limit}:{limit}"] if node["name"] == http_name else []
            cluster.start_node(node["name"], prefix)
        cluster.wait_until_ready()
        for bank in range(1, BANK_COUNT + 2):
            cluster.open_accounts(bank * 10, 2, bank, 10**9)
        stop, read_codes, payments = threading.Event(), collections.Counter(), []

        def read_repeatedly(bank):
            connection = cluster.connect_http(f"bank-{bank}")
            paths = [
                f"balances?accounts={bank * 10}",
                "transactions/none",
                f"statement?account={bank * 10}",
            ]
            while not stop.is_set():
                read_codes[call_api(connection, random.choice(paths))[0]] += 1

        threads = [
            threading.Thread(target=read_repeatedly, args=[bank], daemon=True)
            for bank in range(1, BANK_COUNT + 1)
            for _ in range(8)
        ]
        for thread in threads:
            thread.start()
        time.sleep(10)
        bank = BANK_COUNT + 1
        connection = cluster.connect_http(f"bank-{bank}")
        for index in range(3):
            start = time.monotonic()
            code, body = call_api(
                connection,
                "transactions",
                build_transfer(f"pay-{index}", bank * 10, bank * 10 + 1, 1),
            )
            payments.append((code, body["status"], round(time.monotonic() - start, 1)))
        file_count = len(os.listdir(f"/proc/{cluster.processes[http_name].pid}/fd"))
        stop.set()
        for thread in threads:
            thread.join()
        return any(code != 200 for code, _, _ in payments), (
            f"payments={payments} read_codes={dict(read_codes)} open_file_count={file_count}"
        )


run_scenario(pay_beside_readers)

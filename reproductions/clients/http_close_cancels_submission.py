"""Closing the HTTP connection after a complete request cancels its submission.

The control keeps each connection open for 1 s, without reading the answer.
"""

import json
import time

from harness import Cluster, build_transfer, call_api, run_scenario

REQUEST_COUNT = 5


def run_requests(binary, is_control):
    with Cluster(binary) as cluster:
        cluster.start_all()
        cluster.open_accounts(1, 2, 1, 10**9)
        findings, lost_total = [], 0
        for row_count in (1, 5000):
            first_ids = []
            for request_index in range(REQUEST_COUNT):
                rows = [
                    build_transfer(f"pay-{row_count}-{request_index}-{index}", 1, 2, 1)
                    for index in range(row_count)
                ]
                first_ids.append(rows[0]["transaction_id"])
                path, body = (
                    ("transactions", rows[0])
                    if row_count == 1
                    else ("batches", {"transactions": rows})
                )
                connection = cluster.connect_http("bank-1")
                # This reads all pending bytes, so that closing sends FIN and not RST.
                call_api(connection, "identity")
                connection.request(
                    "POST", f"/v1/{path}", json.dumps(body), {"Content-Type": "application/json"}
                )
                time.sleep(1 if is_control else 0)
                connection.close()
            time.sleep(3)
            _, body = call_api(
                cluster.connect_http("bank-1"), "lookups", {"transaction_ids": first_ids}
            )
            lost_count = sum(answer["status"] != "final" for answer in body["answers"])
            lost_total += lost_count
            findings.append(
                f"{lost_count} of {REQUEST_COUNT} requests with row_count={row_count} were never"
                " ordered"
            )
        return lost_total > 0, "; ".join(findings)


run_scenario(run_requests)

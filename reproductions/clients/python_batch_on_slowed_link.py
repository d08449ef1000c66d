"""`submit_many` must succeed although its link falls from 10 to 0.5 Mbit/s.

The control keeps the rate.
"""

import collections
import threading
import time

from harness import ClientLink, Cluster, run_scenario

import lanecast

ROW_COUNT, MEMO = 5500, "m" * 500


def submit_batch(binary, is_control):
    with Cluster(binary, lane_count=3) as cluster:
        cluster.start_all()
        cluster.open_accounts(1, 2, 1, 10**9)
        link = ClientLink(cluster, 1_250_000, 0.02)

        def reduce_rate():
            while link.byte_counts["up"] < 1_300_000:
                time.sleep(0.005)
            link.bytes_per_s = 62_500

        if not is_control:
            threading.Thread(target=reduce_rate, daemon=True).start()
        ids = [f"pay-{index}" for index in range(ROW_COUNT)]
        transfer = lanecast.Transfer(debit=1, credit=2, amount=1)
        with lanecast.Client(link.cluster_file, "bank-1", timeout=15) as bank:
            outcomes = bank.submit_many(lanecast.Posting(id_, transfer, memo=MEMO) for id_ in ids)
        statuses = [outcome.status for outcome in outcomes]
        counts = dict(collections.Counter(statuses))
        return counts.get("ordered", 0) + counts.get("duplicate", 0) < ROW_COUNT, f"{counts}"


run_scenario(submit_batch)

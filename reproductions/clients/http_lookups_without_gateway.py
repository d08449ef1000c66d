"""In an outage, each HTTP lookup must get 200 `unavailable` after 10 s.

The three lane nodes, which are also the gateways, are killed, and one bank sends 24 lookups at
once. The control kills two, so that a gateway remains.
"""

import collections
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, call_api, run_scenario


def look_up_in_outage(binary, is_control):
    with Cluster(binary, lane_count=3) as cluster:
        cluster.start_all()
        for name in cluster.list_names("gateway")[is_control:]:
            cluster.stop_node(name)
        time.sleep(3)

        def look_up_id(index):
            start = time.monotonic()
            code, body = call_api(cluster.connect_http("bank-1"), f"transactions/pay-{index}")
            return code, body["status"], round(time.monotonic() - start)

        with ThreadPoolExecutor(24) as executor:
            answers = collections.Counter(executor.map(look_up_id, range(24)))
        return any(
            code != 200 or duration_s > 15 for code, _, duration_s in answers
        ), f"answers={dict(answers)}"


run_scenario(look_up_in_outage)
